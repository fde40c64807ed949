#include "swap/devices.h"

#include <fcntl.h>

#include "swap/descriptor_keeper.h"
#include "swap/folder.h"
#include "swap/kernel_swap.h"
#include "swap/server_control.h"

namespace spillway::swap {

using block::KernelDevice;

Result<Devices> open_devices(const Settings& settings) {
  Devices devices;
  for (uint32_t area = 0; area < settings.areas; ++area) {
    // An area that was overlooked would stay on while its pages were freed.
    const Result<std::vector<Path>> files = list_folder(folder::device_of(area));
    if (!files && files.error().code != ENOENT) {
      return files.error();
    }
    if (files && !files->empty()) {
      TRY_ASSIGN(devices.emplace_back(), KernelDevice::open(folder::device_of(area), Fd()));
    }
  }
  return devices;
}

Result<std::vector<Path>> nodes_that_are_on(const Devices& devices) {
  std::vector<Path> nodes;
  for (const auto& device : devices) {
    TRY_ASSIGN(const std::optional<uint64_t> used, used_bytes(device->node()));
    if (used) {
      nodes.push_back(device->node());
    }
  }
  return nodes;
}

Status create_devices_and_server(const Settings& settings) {
  std::optional<block::Transport> transport;
  if (!settings.transport.empty()) {
    TRY_ASSIGN(transport, block::parse_transport(settings.transport));
  }
  const auto mortality =
      settings.modelled ? KernelDevice::Mortality::kAllowed : KernelDevice::Mortality::kRefused;
  std::vector<Fd> kept;
  for (uint32_t area = 0; area < settings.areas; ++area) {
    TRY_ASSIGN(const auto device, KernelDevice::create(folder::device_of(area),
                                                       settings.area_size(), transport, mortality));
    transport = device->transport();
    if (device->kept_descriptor() >= 0) {
      kept.emplace_back(::fcntl(device->kept_descriptor(), F_DUPFD_CLOEXEC, 0));
    }
  }
  return start_server(std::move(kept));
}

Result<std::vector<Fd>> descriptors_for_a_new_server(const Devices& devices) {
  if (folder::has(folder::kServing) && !folder::has(folder::kClosed)) {
    if (devices.front()->transport() != block::Transport::kLoop) {
      return std::vector<Fd>();
    }
    if (auto kept = copy_kept_descriptors()) {
      return kept;
    }
  }
  return failure("the server and its standby have both died");
}

Status ensure_server(const Devices& devices) {
  resume_server();
  if (folder::has_server()) {
    return {};
  }
  TRY_ASSIGN(std::vector<Fd> kept, descriptors_for_a_new_server(devices));
  return start_server(std::move(kept));
}

}  // namespace spillway::swap
