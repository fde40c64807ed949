#include "swap/switch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "adviser/fence.h"
#include "adviser/settings.h"
#include "block/kernel_device.h"
#include "os/local_socket.h"
#include "swap/descriptor_keeper.h"
#include "swap/folder.h"
#include "swap/full_cgroups.h"
#include "swap/host_tuning.h"
#include "swap/kernel_swap.h"
#include "swap/renewal.h"
#include "swap/server_control.h"
#include "swap/unit_limits.h"

namespace spillway::swap {
namespace {

using block::KernelDevice;
using Devices = std::vector<std::unique_ptr<KernelDevice>>;

// Longer than a volume takes to give up on a silent donor and to call it anew.
constexpr Duration kSwapOffPatience = 10s;

// Fewer than the settings say, if their making was cut short.
Result<Devices> open_devices(const Settings& settings) {
  Devices devices;
  for (uint32_t area = 0; area < settings.areas; ++area) {
    if (!list_folder(folder::device_of(area)).value_or({}).empty()) {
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
  std::vector<Fd> kept;
  for (uint32_t area = 0; area < settings.areas; ++area) {
    TRY_ASSIGN(const auto device,
               KernelDevice::create(folder::device_of(area), settings.area_size(), transport));
    transport = device->transport();
    if (device->kept_descriptor() >= 0) {
      kept.emplace_back(::fcntl(device->kept_descriptor(), F_DUPFD_CLOEXEC, 0));
    }
  }
  return start_server(std::move(kept));
}

Status turn_areas_on(const Settings& settings) {
  TRY_ASSIGN(const Devices devices, open_devices(settings));
  std::string nodes;
  for (const auto& device : devices) {
    TRY(swap_on(device->node()));
    nodes += device->node().string() + "\n";
  }
  return replace_file(folder::kOn, nodes);
}

// What start_server() needs. Fails if there can be no new server.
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

Status give_up_pages(const Devices& devices, const Error& reason) {
  spdlog::error("giving up the pages that are paged out: {}", reason.message);
  TRY(stop_server());
  for (const auto& device : devices) {
    TRY(device->fail_requests());
  }
  return {};
}

Status ensure_server(const Devices& devices) {
  resume_server();
  if (folder::has_server()) {
    return {};
  }
  TRY_ASSIGN(std::vector<Fd> kept, descriptors_for_a_new_server(devices));
  return start_server(std::move(kept));
}

Status bring_pages_home(const Devices& devices, Stranded stranded) {
  const auto unless_kept = [&](const Status& status) {
    return status || stranded == Stranded::kKeep ? status : give_up_pages(devices, status.error());
  };
  TRY_ASSIGN(std::vector<Path> nodes, nodes_that_are_on(devices));
  if (nodes.empty() && !is_renewing()) {
    return {};
  }
  TRY(unless_kept(ensure_server(devices)));
  TRY(unless_kept(end_renewal()));
  TRY(end_renewal());  // It may have been waiting for pages that have now been given up.
  TRY_ASSIGN(nodes, nodes_that_are_on(devices));
  // Pages that do not fit go on to any area that the host has besides.
  if (count_areas() == nodes.size() && !folder::has(folder::kClosed)) {
    TRY(check_pages_fit_their_cgroups());
  }
  TRY_ASSIGN(SwapOff swap_off, SwapOff::begin(std::move(nodes)));
  const Status home = swap_off.wait(kSwapOffPatience);
  if (!home && home.error().code == ENOMEM) {
    TRY(check_pages_fit_their_cgroups());
    return failure("{}; make room on the host, and try again", home.error().message);
  }
  if (home || home.error().code != ETIMEDOUT) {
    return home;
  }
  TRY(unless_kept(home));
  return swap_off.wait(kSwapOffPatience);
}

Status turn_off_locked(Stranded stranded) {
  TRY_ASSIGN(const Settings settings, folder::read_settings());
  TRY_ASSIGN(const Devices devices, open_devices(settings));
  ::unlink(folder::kOn.c_str());
  const adviser::Fence fence(settings.agent_socket);
  if (settings.is_fenced()) {
    fence.end_upkeep();  // Or a container would lose its swap before its limit is raised.
  }
  const std::vector<adviser::Record> containers = adviser::find_records(settings.agent_socket);
  adviser::release_all(settings.agent_socket);
  tell_systemd_of_raised_limits(containers);
  TRY(bring_pages_home(devices, stranded));
  if (settings.is_fenced()) {
    fence.lift();
  }
  restore_host();
  TRY(stop_server());
  for (const auto& device : devices) {
    TRY(device->remove());
  }
  return folder::remove();
}

Status recover_locked() {
  if (!folder::is_created() || (folder::has_server() && !folder::has(folder::kClosed))) {
    return {};
  }
  TRY_ASSIGN(const Settings settings, folder::read_settings());
  TRY_ASSIGN(Devices devices, open_devices(settings));
  const bool is_wanted = !settings.modelled || connect_local(settings.agent_socket, 0s);
  if (auto kept = descriptors_for_a_new_server(devices); kept && is_wanted) {
    spdlog::warn("the swap of {} has no server; starting one", settings.host);
    return start_server(*std::move(kept));
  }
  spdlog::warn("clearing the swap that {} has left", settings.host);
  devices.clear();
  return turn_off_locked(Stranded::kLose);
}

}  // namespace

Status turn_on(const Settings& settings) {
  TRY_ASSIGN(const Fd lock, folder::lock());
  TRY(recover_locked());
  const adviser::Fence fence(settings.agent_socket);
  if (folder::is_created()) {
    TRY_ASSIGN(const Settings present, folder::read_settings());
    if (present.agent_socket != settings.agent_socket) {
      return failure(
          "a machine has one swap, and {} ({}) has it; stop that cluster, or run `spillway swap "
          "off`",
          present.host, present.agent_socket.string());
    }
    TRY(present.is_fenced() ? fence.start_upkeep() : Status());
    TRY(upgrade_server());
    TRY(end_renewal());
    return turn_areas_on(present);
  }
  TRY(folder::create(settings));
  Status on = create_devices_and_server(settings);
  if (on && settings.is_fenced()) {
    on = fence.raise();
  }
  if (on) {
    tune_host(settings);
    on = turn_areas_on(settings);
  }
  if (!on) {
    (void)turn_off_locked(Stranded::kKeep);
  }
  return on;
}

Status turn_off(Stranded stranded, const Path& only_of) {
  TRY_ASSIGN(const Fd lock, folder::lock());
  if (!folder::is_created()) {
    return {};
  }
  TRY_ASSIGN(const Settings present, folder::read_settings());
  const bool is_meant =
      only_of.empty() || adviser::agent_name(only_of) == adviser::agent_name(present.agent_socket);
  return is_meant ? turn_off_locked(stranded) : Status();
}

bool has_lost_an_area() {
  if (is_renewing()) {
    return false;
  }
  std::istringstream nodes(read_file(folder::kOn).value_or(""));
  for (std::string node; std::getline(nodes, node);) {
    if (const auto used = used_bytes(node); used && !*used) {
      return !is_renewing();
    }
  }
  return false;
}

Status recover() {
  TRY_ASSIGN(const Fd lock, folder::lock());
  return recover_locked();
}

}  // namespace spillway::swap
