#include "swap/renewal.h"

#include <sys/prctl.h>
#include <sys/swap.h>

#include <atomic>
#include <csignal>
#include <list>
#include <numeric>
#include <span>
#include <thread>

#include "container/cgroups/cgroup_files.h"
#include "limits/fit.h"
#include "limits/holds.h"
#include "os/local_socket.h"
#include "os/pid_file.h"
#include "os/swap_safety.h"
#include "os/threads.h"
#include "swap/folder.h"
#include "swap/kernel_swap.h"
#include "swap/pool_room.h"
#include "swap/renewal_signs.h"

namespace spillway::swap {
namespace {

constexpr Duration kRenewalTick = 5ms;
constexpr Duration kFullPoolCheckInterval = 100ms;
constexpr Duration kTimeToMakeRoom = 10s;
constexpr uint64_t kSpareRoomDivisor = 4;

std::atomic<bool> renewal_must_stop = false;

// The signal also interrupts swapoff, which then leaves the area on.
void stop_renewal_on_signal() {
  struct sigaction action {};
  action.sa_handler = [](int) { renewal_must_stop = true; };
  ::sigaction(SIGTERM, &action, nullptr);
  ::sigaction(SIGINT, &action, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
}

// One area on its way off, on a thread of its own: each swapoff reads only a few pages at a time.
struct Emptying {
  uint32_t area = 0;
  std::thread thread;
  Status outcome;
  std::atomic<bool> has_ended = false;
};

class Renewal {
 public:
  Renewal(Settings settings, std::vector<Path> nodes, RenewalSigns& signs)
      : settings_(std::move(settings)), nodes_(std::move(nodes)), signs_(signs) {}

  Status run() {
    std::vector<uint32_t> left(nodes_.size());
    std::iota(left.begin(), left.end(), 0);
    // The fullest first: they are the ones that an interrupted renewal did not get to.
    std::vector<uint64_t> used;
    std::ranges::transform(left, std::back_inserter(used),
                           std::bind_front(&Renewal::used_in, this));
    std::ranges::sort(left, std::greater(), [&](uint32_t area) { return used[area]; });
    for (std::span areas(left); !areas.empty();) {
      TRY_ASSIGN(const size_t width, choose_width(areas.front()));
      const auto batch = areas.first(std::min(width, areas.size()));
      TRY(renew_together(batch));
      areas = areas.subspan(takes_all_ ? areas.size() : batch.size());
    }
    return {};
  }

 private:
  uint64_t used_in(uint32_t area) const { return occupancy_of({nodes_[area]}).used; }

  // How many areas can be off at once. An area keeps its copies until it is
  // off, so the pages that move need room twice. That has to be known beforehand, since nothing
  // stops swapoff in the middle of a process.
  Result<size_t> choose_width(uint32_t next) const {
    const uint64_t in_each = used_in(next);
    const uint64_t moving = in_each + in_each / kSpareRoomDivisor;
    const uint64_t room =
        has_lacked_room_ || signs_.lacks_room()
            ? 0
            : estimate_pool_room(settings_, moving * nodes_.size()).value_or(UINT64_MAX);
    if (room <= moving) {
      TRY(is_version2_ ? limits::check_pages_fit_present_limits(in_each)
                       : limits::check_pages_fit_their_cgroups());
      return 1;
    }
    TRY_ASSIGN(const size_t width, width_that_slots_allow());
    return moving * width <= room ? width : 1;
  }

  // Containers go on paging out meanwhile.
  Result<size_t> width_that_slots_allow() const {
    const uint64_t used = occupancy_of(nodes_).used;
    const size_t half = nodes_.size() / 2;
    if (2 * used < half * settings_.area_size()) {
      return nodes_.size() - half;
    }
    if (used + used / kSpareRoomDivisor < (nodes_.size() - 1) * settings_.area_size()) {
      return 1;
    }
    return failure("the other areas lack room for the pages of one; raise swap_size or swap_areas");
  }

  // The returning pages have to stay, and the writes that swapoff waits for have to fail. Cgroup
  // v1's limit forbids that. So there all areas are emptied at once, with the limits of jobs
  // lifted.
  void go_on_in_a_full_pool() {
    has_lacked_room_ = true;
    uint64_t returning = 0;
    for (const Emptying& emptying : emptyings_) {
      returning += emptying.has_ended ? 0 : used_in(emptying.area);
    }
    if (limits::check_pages_fit_present_limits(returning) && (is_version2_ || takes_all_)) {
      signs_.writes_may_fail_until = monotonic_now() + 2 * kFullPoolCheckInterval;
    } else if (is_version2_) {
      renewal_must_stop = true;  // The kernel would kill at that limit.
    }
    if (!is_version2_ && !takes_all_ && !renewal_must_stop && !folder::has(folder::kUnreachable) &&
        connect_local(settings_.agent_socket, 0s) && limits::check_pages_fit_their_cgroups()) {
      takes_all_ = true;
      if (Result<Fd> claim = claim_pid_file(folder::kEmptyingPid)) {
        emptying_claim_ = *std::move(claim);
      }
      limits::lift_all_holds(settings_.agent_socket);
      for (uint32_t area = 0; area < nodes_.size(); ++area) {
        begin_emptying(area);
      }
    }
  }

  Status renew_together(std::span<const uint32_t> areas) {
    std::ranges::for_each(areas, std::bind_front(&Renewal::begin_emptying, this));
    Status outcome;
    for (Instant next_check{}; !emptyings_.empty(); std::this_thread::sleep_for(kRenewalTick)) {
      if (signs_.lacks_room() && monotonic_now() >= next_check) {
        go_on_in_a_full_pool();
        next_check = monotonic_now() + kFullPoolCheckInterval;
      }
      interrupt_if_called_off();
      if (std::ranges::all_of(emptyings_, &Emptying::has_ended)) {
        outcome = turn_emptied_areas_on();
      }
    }
    return outcome;
  }

  void begin_emptying(uint32_t area) {
    const auto is_under_way = [area](const Emptying& each) {
      return each.area == area && !each.has_ended;
    };
    if (std::ranges::any_of(emptyings_, is_under_way)) {
      return;
    }
    Emptying& emptying = emptyings_.emplace_back();
    emptying.area = area;
    emptying.thread = start_thread("renew-area", [this, &emptying] {
      const Path& node = nodes_[emptying.area];
      emptying.outcome = empty_area(node);
      if (emptying.outcome && !takes_all_) {
        emptying.outcome = swap_on(node, Contents::kDiscard);
      }
      emptying.has_ended = true;
    });
  }

  // Cgroup v1 refuses a page to a container that is waiting at its limit.
  Status empty_area(const Path& node) const {
    constexpr Duration kRestAfterRefusal = 20ms;
    for (Duration refused_for{}; !renewal_must_stop; refused_for += kRestAfterRefusal) {
      if (::swapoff(node.c_str()) == 0) {
        return {};
      }
      const Duration patience = takes_all_ || signs_.lacks_room() ? kTimeToMakeRoom : 1s;
      if (errno != EINTR && (errno != ENOMEM || refused_for >= patience)) {
        return errno_failure("empty {}", node.string());
      }
      std::this_thread::sleep_for(kRestAfterRefusal);
    }
    return failure("the renewal of the swap areas was called off");
  }

  void interrupt_if_called_off() {
    for (Emptying& emptying : emptyings_) {
      if (renewal_must_stop) {
        ::pthread_kill(emptying.thread.native_handle(), SIGINT);
      }
    }
  }

  Status turn_emptied_areas_on() {
    Status outcome;
    for (Emptying& emptying : std::exchange(emptyings_, {})) {
      emptying.thread.join();
      const Status on =
          emptying.outcome ? swap_on(nodes_[emptying.area], Contents::kDiscard) : emptying.outcome;
      outcome = outcome ? on : outcome;
    }
    return outcome;
  }

  const Settings settings_;
  const std::vector<Path> nodes_;  // By the areas' numbers.
  RenewalSigns& signs_;
  const bool is_version2_ = host_has_cgroup_v2();
  std::list<Emptying> emptyings_;
  Fd emptying_claim_;  // While it lasts, the agent leaves the limits lifted.
  bool has_lacked_room_ = false;
  std::atomic<bool> takes_all_ = false;  // Then none comes on before the last is off.
};

}  // namespace

Status renew_areas() {
  stop_renewal_on_signal();
  allow_waiting_for_swap();  // It makes room in a container for each page that it brings back.
  TRY_ASSIGN(Fd lock, folder::lock());
  if (!folder::has(folder::kOn) || !folder::has_server()) {
    return failure("the swap is not on");
  }
  TRY_ASSIGN(Settings settings, folder::read_settings());
  TRY_ASSIGN(const auto signs, RenewalSigns::map());
  TRY_ASSIGN(const Fd claim, claim_pid_file(folder::kRenewalPid));
  Renewal renewal(std::move(settings), folder::listed_nodes(), *signs);
  lock.reset();
  return renewal.run();
}

bool is_renewing() {
  return pid_file_owner(folder::kRenewalPid).has_value();
}

Status end_renewal() {
  constexpr Duration kPatience = 10s;
  const Instant deadline = monotonic_now() + kPatience;
  while (const std::optional<pid_t> renewal = pid_file_owner(folder::kRenewalPid)) {
    if (monotonic_now() > deadline) {
      return Error{ETIMEDOUT, fmt::format("an area is being renewed, and no page has come for {} s",
                                          kPatience / 1s)};
    }
    if (*renewal > 0) {  // Zero stands for a process in a PID namespace that we cannot see.
      ::kill(*renewal, SIGTERM);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

}  // namespace spillway::swap
