#include "swap/emptying.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/text.h"
#include "limits/fit.h"
#include "limits/label.h"
#include "os/memory_gauge.h"
#include "os/pid_file.h"
#include "swap/folder.h"
#include "swap/kernel_swap.h"
#include "swap/renewal.h"
#include "swap/server_control.h"
#include "swap/swap_users.h"

namespace spillway::swap {
namespace {

// Longer than a volume takes to give up on a silent donor and to call it anew.
constexpr Duration kSwapOffPatience = 10s;
// What must stay available on the host: this part of its memory, but no more than is coming home.
constexpr uint64_t kSpareMemoryDivisor = 32;
constexpr uint64_t kMostSpareMemory = 256 * kMiB;

Status check_pages_fit_the_host(const std::vector<Path>& nodes, Stranded stranded) {
  if (folder::has(folder::kClosed)) {
    return {};
  }
  TRY_ASSIGN(const MemoryReading host, read_memory({}));
  TRY_ASSIGN(const std::string figures, read_file("/proc/meminfo"));
  const Occupancy areas = occupancy_of(nodes);
  const uint64_t out =
      minus_or_zero(areas.used, number_after(figures, "SwapCached:").value_or(0) * kKiB);
  // Pages that are given up take no room, and nobody here knows how many those will be.
  const bool all_come =
      stranded == Stranded::kKeep || (folder::has_server() && !folder::has(folder::kUnreadable));
  const uint64_t spare = std::min({host.total / kSpareMemoryDivisor, kMostSpareMemory, out});
  const uint64_t needed = (all_come ? out : 0) + spare;
  if (needed <= host.available + areas.free_elsewhere) {
    return {};
  }
  return failure(
      "bringing the pages home takes {}, and only {} is available; make room on the host, and try "
      "again",
      format_size(needed), format_size(host.available));
}

// A swapoff that waits for a donor cannot be called off, and no page can leave meanwhile. Without
// sweeps, though, the pages that are out of reach may all be dead.
Status await_pages_within_reach() {
  const Instant deadline = monotonic_now() + kSwapOffPatience;
  while (folder::has(folder::kUnreachable) && !folder::has(folder::kUnswept) &&
         folder::has_server()) {
    if (monotonic_now() > deadline) {
      return failure("some pages are out of reach, and none has come back for {} s",
                     kSwapOffPatience / 1s);
    }
    resume_server();
    std::this_thread::sleep_for(50ms);
  }
  return {};
}

// After this, and while the folder is locked, no area comes on.
Status await_end_of_other_switching() {
  TRY(end_renewal());
  for (const Instant deadline = monotonic_now() + kSwapOffPatience; is_an_area_coming_on();
       std::this_thread::sleep_for(10ms)) {
    if (monotonic_now() > deadline) {
      return failure("an area has been coming on for {} s; try again", kSwapOffPatience / 1s);
    }
  }
  return {};
}

Status check_may_give_up(Stranded stranded) {
  if (stranded == Stranded::kLose) {
    return {};
  }
  TRY_ASSIGN(const Settings settings, folder::read_settings());
  return check_no_process_needs_swap(stranded == Stranded::kLoseOfContainers
                                         ? limits::find_labelled(settings.agent_socket)
                                         : std::vector<Path>());
}

Status fail_all_requests(const Devices& devices) {
  TRY(stop_server());
  for (const auto& device : devices) {
    TRY(device->fail_requests());
  }
  return {};
}

// It is the server that gives a page up, when none of that page's holders answers. All go only if
// the servers themselves say that they cannot start.
Status empty_areas(const Devices& devices, Stranded stranded) {
  TRY_ASSIGN(const std::vector<Path> nodes, nodes_that_are_on(devices));
  TRY_ASSIGN(SwapOff swap_off, SwapOff::begin(nodes));
  const auto meanwhile = [&] {
    (void)ensure_server(devices);  // Nobody else can, while we hold the folder's lock.
    return check_pages_fit_the_host(nodes, stranded);
  };
  // A device that has no server holds its requests back, and does not count them. Nor does one
  // whose `iostats` somebody has turned off.
  const auto is_awaited = [&] {
    return folder::has(folder::kFailure) || folder::has(folder::kUnreachable) ||
           std::ranges::any_of(nodes, has_requests_under_way);
  };
  const auto wait = [&] { return swap_off.wait(kSwapOffPatience, is_awaited, meanwhile); };
  Status home = wait();
  const auto stands_still = [&] { return !home && home.error().code == ETIMEDOUT; };
  if (stands_still() && stranded != Stranded::kKeep) {
    if (const Status may = check_may_give_up(stranded); !may) {
      return failure(
          "{}, and {}; bring its donors back, or give up the pages that are out of reach with "
          "`spillway swap off --force`",
          home.error().message, may.error().message);
    }
    spdlog::error("giving up the pages that are out of reach: {}", home.error().message);
    TRY_ASSIGN(const Fd force, claim_pid_file(folder::kForcePid));
    home = wait();
    if (const Result<std::string> reason = read_file(folder::kFailure); stands_still() && reason) {
      spdlog::error("giving up all pages that are out, since no server can start: {}", *reason);
      TRY(fail_all_requests(devices));
      home = wait();
    } else if (stands_still()) {
      return failure("{}, though the holders are within reach; see `spillway doctor` on each",
                     home.error().message);
    }
  }
  if (!home && home.error().code == ENOMEM) {
    TRY(limits::check_pages_fit_their_cgroups());
    return Error{ENOMEM, home.error().message + "; make room on the host, and try again"};
  }
  return home;
}

}  // namespace

Status check_pages_can_come_home(const Devices& devices, Stranded stranded) {
  TRY_ASSIGN(const std::vector<Path> nodes, nodes_that_are_on(devices));
  if (nodes.empty() || folder::has(folder::kClosed) ||
      (!folder::has_server() && !descriptors_for_a_new_server(devices))) {
    return {};  // None will come.
  }
  if (stranded == Stranded::kKeep && occupancy_of(nodes).used != 0) {
    TRY(await_pages_within_reach());
  }
  const Occupancy areas = occupancy_of(nodes);
  TRY(limits::check_pages_fit_their_cgroups(areas.free_elsewhere, areas.used));
  return check_pages_fit_the_host(nodes, stranded);
}

Status bring_pages_home(const Devices& devices, Stranded stranded) {
  const bool may_come_on = is_renewing() || is_an_area_coming_on();
  TRY_ASSIGN(const std::vector<Path> nodes, nodes_that_are_on(devices));
  if (nodes.empty() && !may_come_on) {
    return {};
  }
  // A failure here proves nothing. A loop device that has died for good fails its reads itself.
  if (const Status served = ensure_server(devices); !served && stranded == Stranded::kKeep) {
    return served;
  }
  if (folder::has(folder::kClosed)) {
    TRY(fail_all_requests(devices));  // A command that had given them all up was killed.
  }
  if (!await_end_of_other_switching()) {
    // That waits for the same pages as we are about to, and then turns its areas on again.
    TRY(empty_areas(devices, stranded));
    TRY(await_end_of_other_switching());
  }
  return empty_areas(devices, stranded);
}

}  // namespace spillway::swap
