#pragma once

#include "block/device_record.h"

namespace spillway::block {

// KernelDevice::create() and open() for ublk, which needs Linux 6.4 and io_uring. See
// journal/transports.md.
Result<std::unique_ptr<KernelDevice>> create_ublk_device(const DeviceRecord& record);
Result<std::unique_ptr<KernelDevice>> open_ublk_device(const DeviceRecord& record);

}  // namespace spillway::block
