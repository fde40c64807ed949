#include "pager/census.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "pager/adoption.h"

namespace spillway::pager {
namespace {

// Most processes that exit or exec at all soon do so within this.
constexpr Duration kYouth = 5ms;
constexpr Duration kRetryAfter = 1s;
constexpr Duration kAdoptionPatience = 10s;
// A mapping can be replaced by another of the same size, so size alone is not trusted for long.
constexpr Duration kWatchLifetime = 50ms;
constexpr size_t kMostAdoptionsAtOnce = 16;

// A process whose own threads have all exited must not be kept alive by ours.
void dismiss_if_alone(pid_t process, const TaskStat& stat, Helper& helper) {
  if (stat.threads == 2) {
    if (const auto first = thread_stat(process); first && first->exited()) {
      helper.dismiss(WEXITSTATUS(first->wait_status));
    }
  }
}

}  // namespace

void Census::take(const Room::Reading& reading) {
  services_.spaces.drop_gone();
  std::map<pid_t, Member> before = std::exchange(members_, {});
  for (const pid_t process : services_.cgroup.processes()) {
    if (auto known = before.extract(process)) {
      members_.insert(std::move(known));
    } else {
      members_[process].adopt_after = monotonic_now() + kYouth;
    }
  }
  // An adoption is waited for when it is destroyed, and the warden must not wait.
  for (auto& [process, member] : before) {
    if (member.adoption.valid()) {
      members_.emplace(process, std::move(member));
    } else {
      services_.tracer.forget(process);
    }
  }
  for (auto& [process, member] : members_) {
    visit(process, member, reading);
  }
}

void Census::visit(pid_t process, Member& member, const Room::Reading& reading) {
  finish_adoption(process, member);
  const AddressSpaces::Pointer space = member.space.lock();
  const auto foothold = space ? space->foothold() : nullptr;
  const bool adopted = foothold && foothold->helper->alive();
  auto stat = process_stat(adopted ? foothold->helper->id() : process);
  if (stat && stat->exited()) {
    stat = process_stat(live_thread_of(process).value_or(0));
  }
  if (!stat) {
    member.brake.reset();
    return;
  }

  consider_braking(process, member, *stat, reading);
  const Instant now = monotonic_now();
  if (!adopted) {
    consider_adopting(process, member, *stat, reading);
  } else if (reading.free < reading.levels.watch &&
             (stat->virtual_bytes != member.watched_size || reading.free < reading.levels.alarm ||
              now - member.watched_at > kWatchLifetime)) {
    const int64_t negligible = reading.free < reading.levels.admit ? 0 : reading.levels.reserve / 8;
    member.watched_size = watch_new_mappings(*space, negligible) ? stat->virtual_bytes : 0;
    member.watched_at = now;
  }
  if (adopted) {
    dismiss_if_alone(process, *stat, *foothold->helper);
  }
}

void Census::consider_braking(pid_t process, Member& member, const TaskStat& stat,
                              const Room::Reading& reading) {
  // A process that waits in the kernel for memory shows no new faults, yet would take the first
  // that it could get.
  const bool growing = std::exchange(member.page_faults, stat.page_faults) != stat.page_faults ||
                       reading.free <= reading.levels.exhausted;
  if (growing && !member.brake && reading.free < reading.levels.brake && !starved()) {
    member.brake.emplace(services_.tracer.hold(process));
    ++services_.tally.brakings;
  }
}

void Census::consider_adopting(pid_t process, Member& member, const TaskStat& stat,
                               const Room::Reading& reading) {
  const Instant now = monotonic_now();
  const bool needed = reading.free < reading.levels.adopt &&
                      (reading.free < reading.levels.watch ||
                       static_cast<int64_t>(stat.resident_bytes) > reading.levels.reserve / 4);
  const bool urgent = needed && static_cast<int64_t>(stat.resident_bytes) > reading.levels.brake &&
                      now + kYouth >= member.adopt_after;
  const auto under_way = std::ranges::count_if(
      members_, [](const auto& other) { return other.second.adoption.valid(); });
  if (member.adoption.valid() || (now < member.adopt_after && !urgent) ||
      (static_cast<size_t>(under_way) >= kMostAdoptionsAtOnce && !urgent) ||
      share_memory(process, stat.parent)) {
    return;
  }
  // A forked child needs a helper in any case, to keep its userfaultfd open whatever happens to us.
  if (needed || services_.spaces.identify(process)) {
    member.helper_due = member.helper_due.value_or(now + kAdoptionPatience);
    member.adoption = std::async(std::launch::async,
                                 [this, process, watch = reading.free < reading.levels.watch] {
                                   auto space = adopt(process, services_.spaces, watch);
                                   on_news_();
                                   return space;
                                 });
  }
}

void Census::finish_adoption(pid_t process, Member& member) {
  if (!member.adoption.valid() || member.adoption.wait_for(0s) != std::future_status::ready) {
    return;
  }
  const auto space = member.adoption.get();
  if (space) {
    member.space = *space;
    member.helper_due.reset();
    member.watched_size = 0;
    ++services_.tally.adoptions;
    return;
  }
  spdlog::debug("cannot adopt process {}: {}", process, space.error().message);
  const int code = space.error().code;
  const bool passing = code == ESRCH || code == ENOMEM || code == ETIMEDOUT || code == EPIPE ||
                       code == EFAULT || code == EIO || !live_thread_of(process);
  member.adopt_after = monotonic_now() + (passing ? 2 * kYouth : kRetryAfter);
  member.helper_due = passing ? member.helper_due : Instant();
  if (!passing && std::exchange(member.failures, member.failures + 1) == 1) {
    spdlog::warn("the memory of process {} stays resident: {}", process, space.error().message);
  }
}

bool Census::starved() const {
  return services_.room.starved() &&
         std::ranges::none_of(members_, [now = monotonic_now()](const auto& entry) {
           return entry.second.helper_due > now;
         });
}

void Census::release_brakes() {
  for (auto& [process, member] : members_) {
    member.brake.reset();
  }
}

}  // namespace spillway::pager
