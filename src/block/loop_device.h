#pragma once

#include "block/device_record.h"

namespace spillway::block {

// KernelDevice::create() and open() for a loop device over a FUSE file, which is mounted in the
// folder. It needs util-linux's losetup, and Linux 6.9: an older kernel is refused, because it
// would never hand a dead server's requests to the next. See journal/loop-over-fuse.md.
Result<std::unique_ptr<KernelDevice>> create_loop_device(const DeviceRecord& record);
Result<std::unique_ptr<KernelDevice>> open_loop_device(DeviceRecord record, Fd kept);

}  // namespace spillway::block
