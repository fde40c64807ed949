#include "block/kernel_device.h"

#include "block/loop_device.h"
#include "block/nbd_device.h"
#include "block/ublk_device.h"
#include "os/run_to_end.h"

namespace spillway::block {
namespace {

using DeviceOrError = Result<std::unique_ptr<KernelDevice>>;

constexpr std::array kTransports = {Transport::kUblk, Transport::kNbd, Transport::kLoop};

// A failure is none yet: the driver may be built in, or loaded though modprobe cannot see it.
void load_module(const char* name) {
  std::ignore = run_to_end({"/sbin/modprobe", "-q", "-b", name});
}

DeviceOrError create_in_kernel(const DeviceRecord& record) {
  if (record.transport == Transport::kUblk) {
    load_module("ublk_drv");
    return create_ublk_device(record);
  }
  if (record.transport == Transport::kNbd) {
    load_module("nbd");
    return create_nbd_device(record);
  }
  load_module("fuse");
  load_module("loop");
  return create_loop_device(record);
}

// Leaves the folder empty if it fails.
DeviceOrError create_with(Transport transport, const Path& folder, uint64_t size,
                          KernelDevice::Mortality mortality) {
  if (transport == Transport::kLoop && mortality == KernelDevice::Mortality::kRefused) {
    return failure(
        "loop: it loses all pages if Spillway's processes are killed together, so only a "
        "`modelled` host may use it: load ublk_drv or nbd, and leave swap_transport unset");
  }
  TRY_ASSIGN(const DeviceRecord record, DeviceRecord::create(folder, transport, size));
  DeviceOrError device = create_in_kernel(record);
  if (!device) {
    TRY(record.erase());
    return device.error().within(name_of(transport));
  }
  return device;
}

}  // namespace

std::string_view name_of(Transport transport) {
  constexpr std::array<std::string_view, kTransports.size()> kNames = {"ublk", "nbd", "loop"};
  return kNames.at(static_cast<size_t>(transport));
}

Result<Transport> parse_transport(std::string_view name) {
  for (const Transport transport : kTransports) {
    if (name == name_of(transport)) {
      return transport;
    }
  }
  return failure("\"{}\" is not a transport: choose ublk, nbd or loop", name);
}

DeviceOrError KernelDevice::create(const Path& folder, uint64_t size,
                                   std::optional<Transport> transport, Mortality mortality) {
  if (size == 0 || size % kPageSize != 0) {
    return failure("a device cannot have {} bytes: it consists of whole pages", size);
  }
  TRY_ASSIGN(const std::vector<Path> files, list_folder(folder));
  if (!files.empty()) {
    return failure("{} is not empty, so no new device can be kept there", folder.string());
  }
  if (transport) {
    return create_with(*transport, folder, size, mortality);
  }
  std::vector<std::string> reasons;
  for (const Transport candidate : kTransports) {
    DeviceOrError device = create_with(candidate, folder, size, mortality);
    if (device) {
      return device;
    }
    reasons.push_back(device.error().message);
  }
  return failure("no kind of block device can be made here ({})", fmt::join(reasons, "; "));
}

DeviceOrError KernelDevice::open(const Path& folder, Fd kept) {
  TRY_ASSIGN(const DeviceRecord record, DeviceRecord::read(folder));
  if (record.transport == Transport::kLoop) {
    return open_loop_device(record, std::move(kept));
  }
  return record.transport == Transport::kUblk ? open_ublk_device(record) : open_nbd_device(record);
}

}  // namespace spillway::block
