#include "pager/stall_monitor.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstring>

#include "base/text.h"
#include "container/procfs.h"
#include "os/threads.h"
#include "pager/spaces/stray_mappings.h"

namespace spillway::pager {
namespace {

constexpr Duration kLookEvery = 1s;
// Looking at thousands of threads takes a while, and must not take more than this part of a core.
constexpr int kRestPerLook = 50;
constexpr Duration kStalledAfter = 2s;
constexpr Duration kKillAfter = 4s;
// A thread that raises its fault again and again is not caught asleep at every look.
constexpr Duration kForgetWaiterAfter = 2500ms;
constexpr Duration kLogAgainAfter = 60s;
constexpr Duration kTimeForOthers = 20ms;

// Whether trying again cannot change the kernel's answer to UFFDIO_COPY.
bool is_final(int error) {
  return error != ENOMEM && error != ESRCH && error != EINTR;
}

// In /proc of a process that is exiting, the kernel can spin until a thread that was preempted has
// run. If that one is pinned, and its processor keeps no time for ordinary threads, it never does.
// So a real-time thread that has not slept since the last look is an ordinary one for a moment.
// Takes and gives the running ones, and how often each has slept.
std::map<pid_t, uint64_t> interrupt_spins(const std::map<pid_t, uint64_t>& before) {
  constexpr int kRealTime = SCHED_FIFO | SCHED_RESET_ON_FORK;
  std::map<pid_t, uint64_t> running;
  std::map<pid_t, sched_param> spinning;
  for (const pid_t id : threads_of(::getpid())) {
    if (::sched_getscheduler(id) != kRealTime ||
        thread_stat(id).value_or(TaskStat{}).state != 'R') {
      continue;
    }
    running[id] = status_number(id, "voluntary_ctxt_switches");
    if (const sched_param none{}; before.contains(id) && before.at(id) == running[id]) {
      ::sched_getparam(id, &spinning[id]);
      ::sched_setscheduler(id, SCHED_OTHER | SCHED_RESET_ON_FORK, &none);
    }
  }
  std::this_thread::sleep_for(spinning.empty() ? 0ms : kTimeForOthers);
  for (const auto& [id, priority] : spinning) {
    if (::tgkill(::getpid(), id, 0) == 0) {
      ::sched_setscheduler(id, kRealTime, &priority);
    }
  }
  return running;
}

}  // namespace

void StallMonitor::start() {
  thread_ = start_thread("stall-monitor", [this] { work(); });
}

void StallMonitor::stop() {
  if (thread_.joinable()) {
    {
      const std::lock_guard lock(mutex_);
      stopped_ = true;
    }
    stopping_.notify_one();
    thread_.join();
    listener_({});
  }
}

void StallMonitor::work() {
  Duration rest = kLookEvery;
  std::map<pid_t, uint64_t> running;
  std::unique_lock lock(mutex_);
  while (!stopping_.wait_for(lock, rest, [this] { return stopped_; })) {
    const Duration used = thread_cpu_time();
    running = interrupt_spins(running);
    std::map<pid_t, Waiter> found;
    for (const SpaceRegistry::Pointer& space : spaces_.all()) {
      find_waiters(space, found);
    }
    waiters_ = std::move(found);
    report(monotonic_now());
    rest = std::max(kLookEvery, kRestPerLook * (thread_cpu_time() - used));
  }
}

void StallMonitor::find_waiters(const SpaceRegistry::Pointer& space,
                                std::map<pid_t, Waiter>& found) const {
  const auto in_space = [&](const auto& entry) { return entry.second.space == space.get(); };
  if (!space->process().uffd().has_waiters() && std::ranges::none_of(waiters_, in_space)) {
    return;
  }
  if (space->process().pid() == 0) {
    space->process().find_pid();
  }
  const auto any = live_thread_of(space->process().checked_pid());
  for (const pid_t process :
       any ? space->process().processes_sharing(*any) : std::vector<pid_t>()) {
    for (const pid_t thread : threads_of(process)) {
      auto waiter = look_at(thread);
      if (!waiter) {
        continue;
      }
      waiter->process = process;
      waiter->space = space.get();
      const uintptr_t page = waiter->fault.page;
      const bool hopeless = waiter->refused && is_final(waiter->fault.error);
      if (hopeless && unregister_if_stray(*space, page)) {
        continue;
      }
      // No signal that can be caught would end a fault inside a system call.
      if (hopeless && waiter->seen_at - waiter->since >= kKillAfter) {
        spdlog::critical(
            "killing process {}: it needs page {:#x}, which the kernel refuses to let the pager "
            "fill ({}); please report this, with the kernel's version",
            process, page, std::strerror(waiter->fault.error));
        ::kill(process, SIGKILL);
        break;
      }
      found.emplace(thread, *waiter);
    }
  }
}

// The kernel counts a fault only when it has been completed, and not at all if it pins the page, as
// MAP_POPULATE does. So the page that the thread last asked for must be the same too.
std::optional<StallMonitor::Waiter> StallMonitor::look_at(pid_t thread) const {
  const auto before = waiters_.find(thread);
  const std::string channel = wait_channel(thread);
  const bool asleep = channel == "handle_userfault";
  // With a signal pending, a thread does not sleep in a fault.
  if (!asleep && channel != "0" && before == waiters_.end()) {
    return std::nullopt;
  }
  const auto stat = thread_stat(thread);
  if (!stat || stat->exited()) {
    return std::nullopt;
  }
  const Instant now = monotonic_now();
  Waiter waiter{.progress = stat->page_faults + stat->major_faults + stat->user_ticks,
                .fault = last_faults_.of(inner_id_of(thread).value_or(0)),
                .since = now,
                .seen_at = now};
  if (before == waiters_.end() || before->second.progress != waiter.progress ||
      before->second.fault.page != waiter.fault.page) {
    return asleep || stat->state == 'R' ? std::optional(waiter) : std::nullopt;
  }
  waiter.since = before->second.since;
  waiter.repeats = before->second.fault.changes != waiter.fault.changes;
  waiter.refused = before->second.fault.refusals != waiter.fault.refusals;
  if (!asleep && !waiter.repeats && waiter.fault.stage != LastFaults::Stage::kFetching) {
    waiter.seen_at = before->second.seen_at;
  }
  return now - waiter.seen_at < kForgetWaiterAfter ? std::optional(waiter) : std::nullopt;
}

StallMonitor::Stall StallMonitor::explain(pid_t thread, const Waiter& waiter) const {
  const auto stall = [&](std::string_view reason, std::string_view why) {
    return Stall{waiter.since, reason,
                 fmt::format("thread {} of process {} waits for {}", thread, waiter.process, why)};
  };
  const std::string page = fmt::format("page {:#x}", waiter.fault.page);
  if (waiter.refused) {
    return stall("page refused", fmt::format("{}, which the kernel refuses to take: {}", page,
                                             std::strerror(waiter.fault.error)));
  }
  if (waiter.repeats && !budget_.has(kMaxBatchPages, MemoryBudget::Priority::kBulk) &&
      backing_.congested()) {
    return stall("slow page-out",
                 page + ", and the pages that must make room for it wait for a donor or the disk");
  }
  if (waiter.repeats && (!budget_.has(kMaxBatchPages, MemoryBudget::Priority::kBulk) ||
                         waiter.fault.stage == LastFaults::Stage::kNoRoom)) {
    return stall("no room", page + ", and no page leaves to make room for it under the limit");
  }
  if (waiter.fault.stage == LastFaults::Stage::kFetching) {
    return stall("slow page-in", page + ", and no donor or disk that has it has answered");
  }
  if (waiter.repeats) {
    return stall("repeated fault", page + ", and faults on it again each time that it is served");
  }
  return stall("queued", "a page, and the pager is busy with others or is stuck");
}

void StallMonitor::report(Instant now) {
  Stalls all;
  std::map<std::string_view, std::pair<Stall, size_t>> by_reason;  // The longest, and how many.
  const auto add = [&](const Stall& stall) {
    auto& [longest, count] = by_reason[stall.reason];
    if (count++ == 0 || stall.since < longest.since) {
      longest = stall;
    }
    if (now - stall.since > all.longest) {
      all.longest = now - stall.since;
      all.reason = stall.reason;
    }
  };
  for (const auto& [thread, waiter] : waiters_) {
    if (waiter.seen_at - waiter.since >= kStalledAfter) {
      ++all.faults;
      add(explain(thread, waiter));
    }
  }
  for (const auto& [process, since, purpose] : tracer_.stopped_processes()) {
    if (now - since >= kStalledAfter) {
      ++all.holds;
      add({since, "held",
           fmt::format("process {} is stopped with ptrace {}{}", process, purpose,
                       backing_.congested() ? "; page-outs wait for a donor or the disk" : "")});
    }
  }
  for (const auto& [reason, entry] : by_reason) {
    const auto& [longest, count] = entry;
    if (Instant& at = logged_at_[reason]; at == Instant() || now - at > kLogAgainAfter) {
      at = now;
      spdlog::warn("stalled for {} s ({}): {}{}", (now - longest.since) / 1s, reason,
                   longest.description,
                   count > 1 ? fmt::format("; likewise {}", count_of(count - 1, "other")) : "");
    }
  }
  if (by_reason.empty() && !std::exchange(logged_at_, {}).empty()) {
    spdlog::info("nothing is stalled any more");
  }
  listener_(std::move(all));
}

}  // namespace spillway::pager
