#pragma once

#include "block/kernel_device.h"

namespace spillway::block {

// What a KernelDevice's folder says of it. This is written before the kernel hears of the device,
// so nothing is left unaccounted for, whenever a process dies.
struct DeviceRecord {
  Path folder;
  Transport transport;
  uint64_t size;
  // Random. The kernel keeps it with the device, and so a stranger's device that has since been
  // given the same number is never taken for ours.
  uint64_t id;

  static Result<DeviceRecord> create(const Path& folder, Transport transport, uint64_t size);
  static Result<DeviceRecord> read(const Path& folder);

  Status check_size_of(const Device& device) const;
  // Whether KernelDevice::start() has ever succeeded.
  bool has_started() const;
  Status note_started() const;
  // Empties the folder, the record last.
  Status erase() const;
};

}  // namespace spillway::block
