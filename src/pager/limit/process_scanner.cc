#include "pager/limit/process_scanner.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "os/threads.h"
#include "pager/limit/attach.h"
#include "pager/limit/descriptor_budget.h"

namespace spillway::pager {
namespace {

// Most processes that exit or exec at all soon do so within this.
constexpr Duration kAttachDelay = 5ms;
constexpr Duration kRetryAfter = 1s;
constexpr Duration kAttachPatience = 10s;
constexpr Duration kLongCall = 10ms;
// A mapping can be replaced by another of the same size, so size alone is not trusted for long.
constexpr Duration kRegistrationLifetime = 50ms;
constexpr Duration kCostlyRegistration = 10ms;
constexpr int kRestPerCost = 10;
constexpr Duration kTimeToEvictNewMemory = 500ms;
constexpr Duration kLongestRest = 100ms;
// The time between routine scans is that for which nothing has changed, divided by this.
constexpr int kScansPerInactivity = 20;
constexpr int kSignalCameFirst = 513;  // The kernel's ERESTARTNOINTR, which only a tracer sees.
constexpr size_t kMostAttachesAtOnce = 16;
constexpr int64_t kLimitOverMostExempt = 16;

// One that is dumping core is traced for that, and so refuses the pager.
bool is_ending(pid_t process) {
  const auto stat = thread_stat(live_thread_of(process).value_or(0));
  return !stat || stat->is_dying();
}

}  // namespace

ProcessScanner::ProcessScanner(const AttachPath& path, std::function<void()> engage,
                               std::function<void()> on_attach_ended)
    : path_(path),
      on_attach_ended_(std::move(on_attach_ended)),
      thread_(
          start_thread("process-scanner", [this, engage = std::move(engage)] { work(engage); })) {
  run_first(thread_.native_handle());
}

ProcessScanner::~ProcessScanner() {
  request(Call::kClose);
  thread_.join();
}

void ProcessScanner::request(Call call) {
  if (call == Call::kRoutine && monotonic_now() < routine_due_.load()) {
    return;
  }
  for (Call earlier = call_; earlier < call && !call_.compare_exchange_weak(earlier, call);) {
  }
  call_.notify_one();
}

void ProcessScanner::work(const std::function<void()>& engage) {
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
    take(path_.budget.measure());
    const Duration cost = monotonic_now() - start;
    routine_due_ =
        start + std::min(std::max(10 * cost, inactive_for() / kScansPerInactivity), kLongestRest);
    if (call != Call::kRoutine) {
      last_activity_ = start;
      // A real-time thread must leave time for the others.
      std::this_thread::sleep_for(std::min(cost / 2, kAttachDelay));
    }
  }
}

void ProcessScanner::take(const MemoryBudget::Reading& reading) {
  const uint64_t number = ++begun_;
  path_.budget.expect_victims_until(Instant::max());
  path_.spaces.drop_gone();
  if (const Instant shortage = path_.spaces.slots().last_shortage();
      std::exchange(shortage_met_, shortage) != shortage) {
    drop_kept_slots();
  }
  update_members();
  last_exits_.collect();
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
  shared_registrar_.review(reading);
  path_.budget.set_slack(std::max(slack_.review(reading, monotonic_now()),
                                  read_ahead_room_.review(reading, monotonic_now())));
  waits_for_a_call_ = waits_for_a_call;
  path_.budget.expect_victims_until(
      path_.shared.dumps_under_way > 0
          ? Instant::max()
          : std::max({last_helper_due, new_memory_at_ + kTimeToEvictNewMemory,
                      shared_registrar_.expected_until()}));
  attached_ = std::ranges::count_if(
      members_, [](const auto& entry) { return !entry.second.space.expired(); });
  finished_ = number;
  settled_ = std::min(number, oldest_scan_with_an_attempt() - 1);
}

// Attempts that fail and are repeated may overlap for good, so each holds up only its own scan.
uint64_t ProcessScanner::oldest_scan_with_an_attempt() const {
  uint64_t oldest = UINT64_MAX;
  for (const auto& [process, member] : members_) {
    oldest = member.attaching.valid() ? std::min(oldest, member.attempted_in_scan) : oldest;
  }
  return oldest;
}

// Nothing else frees the room that pages take on donors after they have come back.
void ProcessScanner::drop_kept_slots() {
  for (const SpaceRegistry::Pointer& space : path_.spaces.all()) {
    space->for_each_region([](uintptr_t, Region& region) { region.drop_kept_slots(); });
  }
  for (const SharedObjects::Pointer& object : path_.shared.all()) {
    object->for_each(object->positions(),
                     [](uintptr_t, Region& region) { region.drop_kept_slots(); });
  }
}

void ProcessScanner::update_members() {
  std::map<pid_t, Member> before = std::exchange(members_, {});
  const std::vector<pid_t> processes = path_.cgroup.processes();
  path_.record.note_members(processes);
  for (const pid_t process : processes) {
    if (auto known = before.extract(process)) {
      members_.insert(std::move(known));
    } else {
      last_activity_ = monotonic_now();
      members_[process].attach_after = last_activity_.load() + kAttachDelay;
    }
  }
  // Keep two kinds of member that are no longer listed. Destroying the future of an attempt to
  // attach would wait for it, and a scan must not wait. And a process that still has its helper has
  // not gone: the list can leave out one that is changing cgroups.
  for (auto& [process, member] : before) {
    const SpaceRegistry::Pointer space = member.space.lock();
    const auto injected =
        space && space->process().pid() == process ? space->process().injected() : nullptr;
    if (member.attaching.valid() || (injected && injected->helper->alive())) {
      members_.emplace(process, std::move(member));
    } else {
      path_.tracer.forget(process);
      last_exits_.forget(process);
    }
  }
}

void ProcessScanner::note_refusals() {
  std::map<pid_t, std::string> refusals;
  for (const auto& [process, member] : members_) {
    if (!member.refusal.empty()) {
      refusals.emplace(process, member.refusal);
    }
  }
  const std::lock_guard lock(refusals_mutex_);
  refusals_ = std::move(refusals);
}

ProcessScanner::Refused ProcessScanner::refused() const {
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

void ProcessScanner::review_churn(const MemoryBudget::Reading& reading) {
  int64_t exempt = 0;
  for (const auto& [process, member] : members_) {
    exempt += member.churn.exempt_bytes();
  }
  for (auto& [process, member] : members_) {
    exempt -= member.churn.exempt_bytes();
    const SpaceRegistry::Pointer space = member.space.lock();
    if (!space || path_.budget.starved()) {
      member.churn.end_exemptions();
    } else if (!pressing_) {
      const int64_t spent = exempt + member.churn.exempt_bytes();
      member.churn.review(*space, reading.limit / kLimitOverMostExempt - spent, monotonic_now());
    }
    exempt += member.churn.exempt_bytes();
  }
  path_.budget.set_allowance(exempt);
}

void ProcessScanner::visit(pid_t process, Member& member, const MemoryBudget::Reading& reading) {
  finish_attaching(process, member);
  const SpaceRegistry::Pointer space = member.space.lock();
  const auto injected = space ? space->process().injected() : nullptr;
  const bool attached = injected && injected->helper->alive();
  if (injected && !attached && injected->helper->is_impersonated()) {
    spdlog::critical("killing the container: process {} has ended its helper and taken its place",
                     process);
    path_.cgroup.kill_all();
  }
  auto stat = process_stat(attached ? injected->helper->id() : process);
  if (stat && stat->exited()) {
    stat = process_stat(live_thread_of(process).value_or(0));
  }
  if (!stat) {
    return;
  }

  const Instant now = monotonic_now();
  if (!attached && share_memory(process, stat->parent)) {
    if (const SpaceRegistry::Pointer parents = path_.spaces.identify(process)) {
      parents->process().may_have_sharer = true;
    }
  } else if (!attached) {
    consider_attaching(process, member, *stat, reading);
  } else if (registration_is_due(member, *stat, reading, now)) {
    const Duration used_before = thread_cpu_time();
    const int64_t negligible =
        reading.free < reading.watermarks.admit ? 0 : reading.watermarks.reserve / 8;
    const Registration done = register_new_mappings(*space, negligible, member.churn);
    member.registered_size = done.complete ? stat->virtual_bytes : 0;
    member.registered_at = now;
    member.registration_cost = thread_cpu_time() - used_before;
    // The size may have changed during a slow look. But with many mappings, every look is slow.
    const bool has_news = std::exchange(member.found_bytes, done.found_bytes) != done.found_bytes;
    if (std::exchange(member.seen_size, stat->virtual_bytes) != stat->virtual_bytes ||
        (has_news && monotonic_now() - now > kRegistrationLifetime)) {
      last_activity_ = new_memory_at_ = monotonic_now();
    }
  }
  if (attached) {
    slack_.note_resize(std::exchange(member.last_size, stat->virtual_bytes), stat->virtual_bytes);
    dismiss_if_alone(process, *injected->helper, space->process().time_of_earlier_threads);
  }
}

// A process whose own threads have all exited must not be kept alive by ours.
void ProcessScanner::dismiss_if_alone(pid_t process, Helper& helper, Duration of_earlier_threads) {
  const auto first = thread_stat(process);
  if (!first || !first->exited() || thread_stat(process).value_or(TaskStat{}).threads != 2) {
    return;
  }
  last_exits_.collect();
  if (const auto status = last_exits_.status_of(process)) {
    helper.end_process(*status);
  } else if (const auto time = time_of_other_threads(process, helper.id());
             time && *time <= of_earlier_threads) {
    helper.end_process(first->wait_status);
  } else if (helper.responds()) {  // Or else the process is ending as a whole, with its own status.
    spdlog::error(
        "killing process {}, which has ended thread by thread: the pager has not heard with what "
        "status (see docs/limits.md)",
        process);
    helper.kill_process();
  }
}

bool ProcessScanner::registration_is_due(const Member& member, const TaskStat& stat,
                                         const MemoryBudget::Reading& reading, Instant now) const {
  const Duration age = now - member.registered_at;
  // Tens of thousands of mappings would else keep this thread, which runs first, always busy.
  if (member.registration_cost > kCostlyRegistration &&
      age < kRestPerCost * member.registration_cost && stat.virtual_bytes == member.seen_size &&
      reading.free > reading.usual_watermarks.throttle) {
    return false;
  }
  if (pressing_) {
    return true;
  }
  if (reading.free < reading.watermarks.registration) {
    return stat.virtual_bytes != member.registered_size || age > kRegistrationLifetime;
  }
  // Mappings that have lasted must be registered after all, or they could never be evicted.
  return reading.free < reading.watermarks.registration + reading.slack &&
         age > MappingSlack::kLongestUnregistered;
}

void ProcessScanner::consider_attaching(pid_t process, Member& member, const TaskStat& stat,
                                        const MemoryBudget::Reading& reading) {
  const Instant now = monotonic_now();
  const auto resident = static_cast<int64_t>(stat.resident_bytes);
  const bool must_register = pressing_ || reading.free < reading.watermarks.registration;
  const bool needed = must_register || (reading.free < reading.watermarks.attach &&
                                        resident > reading.watermarks.reserve / 4);
  const bool large = needed && resident > reading.watermarks.throttle;
  const bool too_soon = now < member.attach_after && (member.attempts > 0 || !(large || pressing_));
  if (member.attaching.valid() || too_soon ||
      (attaches_under_way() >= kMostAttachesAtOnce && !large)) {
    return;
  }
  // A forked child needs a helper in any case, to keep its userfaultfd open whatever happens to us.
  if (needed || path_.spaces.identify(process)) {
    if (const Status admitted = DescriptorBudget::admit_helper(path_.budget.starved()); !admitted) {
      member.refusal = admitted.error().message;
      member.helper_due.reset();
      return;
    }
    // The container can make a scan take so long that the id is by now another process's.
    if (!path_.cgroup.has(process) || !path_.gate.try_to_enter(process)) {
      last_activity_ = now;
      return;
    }
    ++member.attempts;
    member.attempted_in_scan = begun_;
    if (!member.helper_due) {
      member.helper_due = now + kAttachPatience;
      member.first_attempt_at = now;
    }
    last_activity_ = now;
    const AttachExtent extent = must_register ? AttachExtent::kHelperAndMappings
                                : needed      ? AttachExtent::kHelper
                                              : AttachExtent::kIfForkedFromPaged;
    // The ptrace stop begins on this real-time thread, since the new one may have to wait for a
    // core.
    Tracer::PtraceStop begun = path_.tracer.begin_stop(process, "until the pager has attached");
    last_exits_.watch(process);
    member.attaching = start_task("attach", [this, process, extent, stop = std::move(begun)] {
      auto space =
          attach(process, stop, path_.spaces, path_.rings, path_.listener, path_.splices, extent);
      if (space) {
        path_.core_ban.admit(process);
        ProcessHandle& handle = (*space)->process();
        if (const auto injected = handle.injected()) {
          handle.time_of_earlier_threads = time_of_earlier_threads(process, injected->helper->id());
        }
      }
      path_.gate.leave(process);
      on_attach_ended_();
      return space;
    });
  }
}

// One read() can fill the whole limit, take minutes over it, and be stopped only at its end.
bool ProcessScanner::extend_patience(pid_t process, Member& member) {
  const Instant now = monotonic_now();
  const bool in_a_long_call = member.helper_due > now &&
                              now - member.first_attempt_at > kLongCall && has_busy_thread(process);
  if (in_a_long_call) {
    member.helper_due = now + kAttachPatience;
  }
  return in_a_long_call;
}

size_t ProcessScanner::attaches_under_way() const {
  return std::ranges::count_if(members_,
                               [](const auto& entry) { return entry.second.attaching.valid(); });
}

void ProcessScanner::finish_attaching(pid_t process, Member& member) {
  if (!member.attaching.valid() || member.attaching.wait_for(0s) != std::future_status::ready) {
    return;
  }
  const auto space = member.attaching.get();
  if (space) {
    member.space = *space;
    member.helper_due.reset();
    member.refusal.clear();
    member.registered_size = 0;
    ++path_.counters.attaches;
    return;
  }
  spdlog::debug("cannot attach to process {}: {}", process, space.error().message);
  const int code = space.error().code;
  if (code == ECANCELED) {
    member.helper_due.reset();
    return;
  }
  const bool passing = code == ESRCH || code == ENOMEM || code == ETIMEDOUT || code == EPIPE ||
                       code == EFAULT || code == EIO || code == kSignalCameFirst ||
                       is_ending(process);
  member.attach_after = monotonic_now() + (passing ? 2 * kAttachDelay : kRetryAfter);
  member.helper_due = passing ? member.helper_due : Instant();
  if (!passing) {
    member.refusal = space.error().message;
  }
  if (!passing && std::exchange(member.failures, member.failures + 1) == 1) {
    spdlog::warn("the memory of process {} stays resident: {}", process, space.error().message);
  }
}

// Shared memory stays while any process that maps it has yet to be attached to.
bool ProcessScanner::shared_memory_may_yet_leave() const {
  return shared_registrar_.is_hopeful() || path_.shared.dumps_under_way > 0 ||
         last_helper_due_.load() > monotonic_now();
}

bool ProcessScanner::starved() const {
  return path_.budget.starved() && last_helper_due_.load() < monotonic_now();
}

}  // namespace spillway::pager
