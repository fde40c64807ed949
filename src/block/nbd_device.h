#pragma once

#include "block/device_record.h"

namespace spillway::block {

// KernelDevice::create() and open() for the kernel's NBD driver. After a server's death, the kernel
// takes up to 1.2 s more to repeat the requests that were in flight. See journal/transports.md.
Result<std::unique_ptr<KernelDevice>> create_nbd_device(const DeviceRecord& record);
Result<std::unique_ptr<KernelDevice>> open_nbd_device(const DeviceRecord& record);

}  // namespace spillway::block
