#include "pager/limit/census.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "os/threads.h"
#include "pager/limit/adoption.h"

namespace spillway::pager {
namespace {

// Most processes that exit or exec at all soon do so within this.
constexpr Duration kYouth = 5ms;
constexpr Duration kRetryAfter = 1s;
constexpr Duration kAdoptionPatience = 10s;
constexpr Duration kLongCall = 10ms;
// A mapping can be replaced by another of the same size, so size alone is not trusted for long.
constexpr Duration kWatchLifetime = 50ms;
constexpr Duration kNewsLifetime = 500ms;
constexpr Duration kLongestRest = 100ms;
// Routine looks come this many times in the time for which nothing has changed.
constexpr int kLooksPerCalm = 20;
constexpr int kSignalCameFirst = 513;  // The kernel's ERESTARTNOINTR, which only a tracer sees.
constexpr size_t kMostAdoptionsAtOnce = 16;
constexpr int64_t kLimitOverMostExempt = 16;

// A process whose own threads have all exited must not be kept alive by ours.
void dismiss_if_alone(pid_t process, const TaskStat& stat, Helper& helper) {
  if (stat.threads == 2) {
    if (const auto first = thread_stat(process); first && first->exited()) {
      helper.dismiss(WEXITSTATUS(first->wait_status));
    }
  }
}

}  // namespace

Census::Census(Services& services, std::function<void()> engage, std::function<void()> on_news)
    : services_(services),
      on_news_(std::move(on_news)),
      thread_(start_thread("census", [this, engage = std::move(engage)] { work(engage); })) {
  run_first(thread_.native_handle());
}

Census::~Census() {
  request(Call::kClose);
  thread_.join();
}

void Census::request(Call call) {
  if (call == Call::kRoutine && monotonic_now() < routine_due_.load()) {
    return;
  }
  for (Call earlier = call_; earlier < call && !call_.compare_exchange_weak(earlier, call);) {
  }
  call_.notify_one();
}

void Census::work(const std::function<void()>& engage) {
  while (true) {
    call_.wait(Call::kNone);
    const Call call = call_.exchange(Call::kNone);
    if (call == Call::kClose) {
      return;
    }
    if (begun_ == 0) {
      engage();
    }
    pressing_ = call == Call::kPressing;
    const Instant start = monotonic_now();
    take(services_.room.measure());
    const Duration cost = monotonic_now() - start;
    routine_due_ = start + std::min(std::max(10 * cost, calm_for() / kLooksPerCalm), kLongestRest);
    if (call != Call::kRoutine) {
      stirred_at_ = start;
      // A real-time thread must leave time for the others.
      std::this_thread::sleep_for(std::min(cost / 2, kYouth));
    }
  }
}

void Census::take(const Room::Reading& reading) {
  const uint64_t number = ++begun_;
  services_.room.expect_victims_until(Instant::max());
  services_.spaces.drop_gone();
  update_members();
  Instant last_helper_due{};
  bool waits_for_a_call = false;
  for (auto& [process, member] : members_) {
    visit(process, member, reading);
    waits_for_a_call |= extend_patience(process, member);
    last_helper_due = std::max(last_helper_due, member.helper_due.value_or(Instant()));
  }
  last_helper_due_ = last_helper_due;
  note_refusals();
  review_churn(reading);
  waits_for_a_call_ = waits_for_a_call;
  services_.room.expect_victims_until(std::max(last_helper_due, news_at_ + kNewsLifetime));
  adopted_ = std::ranges::count_if(members_,
                                   [](const auto& entry) { return !entry.second.space.expired(); });
  finished_ = number;
  if (adoptions_under_way() == 0) {
    settled_ = number;
  }
}

void Census::update_members() {
  std::map<pid_t, Member> before = std::exchange(members_, {});
  for (const pid_t process : services_.cgroup.processes()) {
    if (auto known = before.extract(process)) {
      members_.insert(std::move(known));
    } else {
      stirred_at_ = monotonic_now();
      members_[process].adopt_after = stirred_at_.load() + kYouth;
    }
  }
  // An adoption is waited for when it is destroyed, and the census must not wait. And one that
  // still has its helper has not gone: the list can leave out a process that is changing cgroups.
  for (auto& [process, member] : before) {
    const AddressSpaces::Pointer space = member.space.lock();
    const auto foothold = space && space->process() == process ? space->foothold() : nullptr;
    if (member.adoption.valid() || (foothold && foothold->helper->alive())) {
      members_.emplace(process, std::move(member));
    } else {
      services_.tracer.forget(process);
    }
  }
}

void Census::note_refusals() {
  std::map<pid_t, std::string> refusals;
  for (const auto& [process, member] : members_) {
    if (!member.refusal.empty()) {
      refusals.emplace(process, member.refusal);
    }
  }
  const std::lock_guard lock(refusals_mutex_);
  refusals_ = std::move(refusals);
}

Census::Refused Census::refused() const {
  const std::lock_guard lock(refusals_mutex_);
  Refused refused;
  uint64_t most = 0;
  for (const auto& [process, reason] : refusals_) {
    const uint64_t resident =
        thread_stat(live_thread_of(process).value_or(process)).value_or(TaskStat{}).resident_bytes;
    refused.resident_bytes += resident;
    if (resident > most) {
      most = resident;
      refused.largest = process;
      refused.reason = reason;
    }
  }
  return refused;
}

void Census::review_churn(const Room::Reading& reading) {
  int64_t exempt = 0;
  for (const auto& [process, member] : members_) {
    exempt += member.churn.exempt_bytes();
  }
  for (auto& [process, member] : members_) {
    exempt -= member.churn.exempt_bytes();
    const AddressSpaces::Pointer space = member.space.lock();
    if (!space || services_.room.starved()) {
      member.churn.end_exemptions();
    } else if (!pressing_) {
      const int64_t spent = exempt + member.churn.exempt_bytes();
      member.churn.review(*space, reading.limit / kLimitOverMostExempt - spent, monotonic_now());
    }
    exempt += member.churn.exempt_bytes();
  }
  services_.room.set_allowance(exempt);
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
    return;
  }

  const Instant now = monotonic_now();
  if (!adopted) {
    consider_adopting(process, member, *stat, reading);
  } else if (pressing_ ||
             (reading.free < reading.levels.watch && (stat->virtual_bytes != member.watched_size ||
                                                      now - member.watched_at > kWatchLifetime))) {
    const int64_t negligible = reading.free < reading.levels.admit ? 0 : reading.levels.reserve / 8;
    member.watched_size =
        watch_new_mappings(*space, negligible, member.churn) ? stat->virtual_bytes : 0;
    member.watched_at = now;
    if (std::exchange(member.seen_size, stat->virtual_bytes) != stat->virtual_bytes ||
        monotonic_now() - now > kWatchLifetime) {
      stirred_at_ = news_at_ = monotonic_now();
    }
  }
  if (adopted) {
    dismiss_if_alone(process, *stat, *foothold->helper);
  }
}

void Census::consider_adopting(pid_t process, Member& member, const TaskStat& stat,
                               const Room::Reading& reading) {
  const Instant now = monotonic_now();
  const auto resident = static_cast<int64_t>(stat.resident_bytes);
  const bool watch = pressing_ || reading.free < reading.levels.watch;
  const bool needed =
      watch || (reading.free < reading.levels.adopt && resident > reading.levels.reserve / 4);
  const bool large = needed && resident > reading.levels.brake;
  const bool too_soon = now < member.adopt_after && (member.attempts > 0 || !(large || pressing_));
  if (member.adoption.valid() || too_soon ||
      (adoptions_under_way() >= kMostAdoptionsAtOnce && !large) ||
      share_memory(process, stat.parent)) {
    return;
  }
  // A forked child needs a helper in any case, to keep its userfaultfd open whatever happens to us.
  if (needed || services_.spaces.identify(process)) {
    ++member.attempts;
    if (!member.helper_due) {
      member.helper_due = now + kAdoptionPatience;
      member.first_attempt_at = now;
    }
    stirred_at_ = now;
    const Adoption extent = watch    ? Adoption::kHelperAndMappings
                            : needed ? Adoption::kHelper
                                     : Adoption::kIfBornWithTies;
    // The hold begins here, for an ordinary thread may have to wait its turn.
    member.adoption = std::async(
        std::launch::async,
        [this, process, extent](Tracer::Hold hold) {
          auto space = adopt(process, hold, services_.spaces, services_.leeway.rings(), extent);
          if (space) {
            services_.core_ban.admit(process);
          }
          on_news_();
          return space;
        },
        services_.tracer.begin_hold(process, "until it has been adopted"));
  }
}

// One read() can fill the whole limit, take minutes over it, and be stopped only at its end.
bool Census::extend_patience(pid_t process, Member& member) {
  const Instant now = monotonic_now();
  const bool in_a_long_call = member.helper_due > now &&
                              now - member.first_attempt_at > kLongCall && has_busy_thread(process);
  if (in_a_long_call) {
    member.helper_due = now + kAdoptionPatience;
  }
  return in_a_long_call;
}

size_t Census::adoptions_under_way() const {
  return std::ranges::count_if(members_,
                               [](const auto& entry) { return entry.second.adoption.valid(); });
}

void Census::finish_adoption(pid_t process, Member& member) {
  if (!member.adoption.valid() || member.adoption.wait_for(0s) != std::future_status::ready) {
    return;
  }
  const auto space = member.adoption.get();
  if (space) {
    member.space = *space;
    member.helper_due.reset();
    member.refusal.clear();
    member.watched_size = 0;
    ++services_.tally.adoptions;
    return;
  }
  spdlog::debug("cannot adopt process {}: {}", process, space.error().message);
  const int code = space.error().code;
  if (code == ECANCELED) {
    member.helper_due.reset();
    return;
  }
  const bool passing = code == ESRCH || code == ENOMEM || code == ETIMEDOUT || code == EPIPE ||
                       code == EFAULT || code == EIO || code == kSignalCameFirst ||
                       !live_thread_of(process);
  member.adopt_after = monotonic_now() + (passing ? 2 * kYouth : kRetryAfter);
  member.helper_due = passing ? member.helper_due : Instant();
  if (!passing) {
    member.refusal = space.error().message;
  }
  if (!passing && std::exchange(member.failures, member.failures + 1) == 1) {
    spdlog::warn("the memory of process {} stays resident: {}", process, space.error().message);
  }
}

bool Census::starved() const {
  return services_.room.starved() && last_helper_due_.load() < monotonic_now();
}

}  // namespace spillway::pager
