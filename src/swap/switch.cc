#include "swap/switch.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/text.h"
#include "container/cgroups/cgroup_files.h"
#include "limits/fit.h"
#include "limits/holds.h"
#include "limits/trial_fence.h"
#include "os/local_socket.h"
#include "os/pid_file.h"
#include "swap/folder.h"
#include "swap/host_tuning.h"
#include "swap/kernel_swap.h"
#include "swap/renewal.h"
#include "swap/server_control.h"
#include "swap/version1_fence.h"
#include "sweep/kernel_slot_reader.h"

namespace spillway::swap {
namespace {

Status swap_on_all(const Devices& devices) {
  for (const auto& device : devices) {
    TRY(swap_on(device->node()));
  }
  return {};
}

Status turn_areas_on(const Settings& settings) {
  TRY(ensure_swappiness(settings));
  TRY_ASSIGN(const Devices devices, open_devices(settings));
  TRY(swap_on_all(devices));
  std::string nodes;
  for (const auto& device : devices) {
    nodes += device->node().string() + "\n";
  }
  return replace_file(folder::kOn, nodes);
}

// Turning an area on reads from it, which only a server can answer.
bool is_served() {
  return folder::has_server() && folder::has(folder::kServing) && !folder::has(folder::kFailure) &&
         !folder::has(folder::kClosed);
}

// One page that finds no room fails the kernel's call, as when the agent has lowered a job's limit
// just as it was lifted. So while the pages still fit, that is no reason to leave the swap on.
Status lift_holds_and_bring_pages_home(const Settings& settings, const Devices& devices,
                                       Stranded stranded) {
  constexpr int kMostAttempts = 5;
  constexpr Duration kRestBetweenAttempts = 100ms;
  for (int attempt = 1; true; ++attempt) {
    limits::lift_all_holds(settings.agent_socket);
    Status home = bring_pages_home(devices, stranded);
    if (home || home.error().code != ENOMEM || attempt == kMostAttempts) {
      return home;
    }
    std::this_thread::sleep_for(kRestBetweenAttempts);
    TRY(check_pages_can_come_home(devices, stranded));
  }
}

// All that can fail in turning the swap off.
Status turn_areas_off(const Settings& settings, const Devices& devices, Stranded stranded) {
  TRY(check_pages_can_come_home(devices, stranded));
  ::unlink(folder::kOn.c_str());
  Status home = lift_holds_and_bring_pages_home(settings, devices, stranded);
  if (!home && is_served() && swap_on_all(devices)) {
    // Until the areas are marked as on, this cannot be held up by a write that lacks room.
    if (!connect_local(settings.agent_socket, 0s)) {
      limits::restore_all_holds(settings.agent_socket);
    }
    (void)turn_areas_on(settings);
  }
  return home;
}

Status turn_off_locked(Stranded stranded) {
  TRY_ASSIGN(const Settings settings, folder::read_settings());
  TRY_ASSIGN(const Devices devices, open_devices(settings));
  TRY_ASSIGN(const Fd claim, claim_pid_file(folder::kOffPid));
  TRY(turn_areas_off(settings, devices, stranded));
  TRY(write_file(folder::kClosed, ""));  // From here on, recover() finishes what a kill leaves.
  if (settings.closes_version1_cgroups()) {
    reopen_version1_cgroups();
  }
  limits::reopen_host_units();
  TRY(stop_server());
  restore_host();
  for (const auto& device : devices) {
    TRY(device->remove());
  }
  return folder::remove();
}

Status turn_lost_areas_on() {
  TRY_ASSIGN(const Settings settings, folder::read_settings());
  TRY(ensure_swappiness(settings));
  if (!is_served() || is_renewing() || (folder::has(folder::kOn) && !has_lost_an_area())) {
    return {};
  }
  spdlog::warn("turning swap areas on again; to turn them off, run `spillway swap off`");
  return turn_areas_on(settings);
}

// `asking` is the socket of the agent that asks, which it may not have opened yet.
Status recover_locked(const Path& asking = {}) {
  if (!folder::is_created()) {
    return {};
  }
  if (folder::has_server() && !folder::has(folder::kClosed)) {
    return turn_lost_areas_on();
  }
  TRY_ASSIGN(const Settings settings, folder::read_settings());
  TRY_ASSIGN(Devices devices, open_devices(settings));
  const bool is_wanted = !settings.modelled || settings.agent_socket == asking ||
                         connect_local(settings.agent_socket, 0s);
  if (auto kept = descriptors_for_a_new_server(devices); kept && is_wanted) {
    spdlog::warn("the swap of {} has no server; starting one", settings.host);
    return start_server(*std::move(kept));
  }
  spdlog::warn("clearing the swap that {} has left", settings.host);
  devices.clear();
  return turn_off_locked(Stranded::kLoseIfUnused);
}

Result<bool> is_unused(const Settings& settings) {
  TRY_ASSIGN(const Devices devices, open_devices(settings));
  TRY_ASSIGN(const std::vector<Path> nodes, nodes_that_are_on(devices));
  return occupancy_of(nodes).used == 0 && limits::find_labelled(settings.agent_socket).empty() &&
         !limits::is_any_allowance_in_use();
}

// Takes up a swap that exists. If its settings are outdated and nobody uses it, it is turned off.
Status take_up(const Settings& wanted) {
  TRY_ASSIGN(Settings present, folder::read_settings());
  if (present.is_of_the_same_host_as(wanted) && present.agent_socket != wanted.agent_socket &&
      !connect_local(present.agent_socket, 0s)) {
    if (!is_unused(present).value_or(false)) {
      return failure(
          "the swap is in use, and was made for the socket {}; set `socket` to that "
          "again, or run `spillway swap off`",
          present.agent_socket.string());
    }
    spdlog::info("making the swap anew, since the agent's socket has changed");
    return turn_off_locked(Stranded::kKeep);
  }
  if (present.agent_socket != wanted.agent_socket) {
    return failure(
        "a machine has one swap, and {} ({}) has it; stop that cluster, or run `spillway swap off`",
        present.host, present.agent_socket.string());
  }
  TRY(upgrade_server());
  TRY(end_renewal());
  TRY_ASSIGN(present, folder::read_settings());  // The new server may have added to them.
  if (const std::vector<std::string> changes = present.changes_in(wanted); !changes.empty()) {
    if (is_unused(present).value_or(false)) {
      spdlog::info("making the swap anew, since these settings have changed: {}",
                   fmt::join(changes, ", "));
      if (Status off = turn_off_locked(Stranded::kKeep); off || folder::has(folder::kClosed)) {
        return off;
      }
    }
    spdlog::warn("the swap is in use, so these settings apply only after `spillway swap off`: {}",
                 fmt::join(changes, ", "));
  }
  tune_host(present);  // An earlier release may have made it.
  return turn_areas_on(present);
}

// Where no sweep frees dead pages, only a renewal does, and that needs a second area.
Settings with_renewable_areas(Settings settings) {
  if (settings.areas == 1 && !sweep::can_sweep()) {
    settings.areas = 2;
    settings.is_split = true;
  }
  return settings;
}

}  // namespace

Status turn_on(const Settings& wanted) {
  TRY_ASSIGN(const Fd lock, folder::lock());
  TRY(recover_locked(wanted.agent_socket));
  TRY(folder::is_created() ? take_up(wanted) : Status());
  if (folder::is_created()) {
    return {};
  }
  const Settings settings = with_renewable_areas(wanted);
  TRY(folder::create(settings));
  Status on = create_devices_and_server(settings);
  if (on && settings.closes_version1_cgroups()) {
    on = close_version1_cgroups();
  }
  if (on && settings.closes_systemd_units() && host_has_cgroup_v2()) {
    on = limits::close_host_units();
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
      only_of.empty() || limits::agent_name(only_of) == limits::agent_name(present.agent_socket);
  return is_meant ? turn_off_locked(stranded) : Status();
}

bool has_lost_an_area() {
  if (is_renewing()) {
    return false;
  }
  for (const Path& node : folder::listed_nodes()) {
    if (const auto used = used_bytes(node); used && !*used) {
      return !is_renewing();
    }
  }
  return false;
}

bool has_reads_under_way() {
  return std::ranges::any_of(folder::listed_nodes(), [](const Path& node) {
    const Path counts = Path("/sys/class/block") / node.filename() / "inflight";
    return number_after(read_file(counts).value_or(""), "").value_or(0) != 0;
  });
}

bool is_being_turned_off() {
  return pid_file_owner(folder::kOffPid).has_value();
}

Status recover() {
  TRY_ASSIGN(const Fd lock, folder::lock());
  return recover_locked();
}

}  // namespace spillway::swap
