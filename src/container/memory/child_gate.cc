#include "container/memory/child_gate.h"

#include <linux/sched.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "container/cgroups/hierarchy.h"
#include "container/memory/memory_view.h"
#include "container/procfs.h"

namespace spillway {
namespace {

constexpr Duration kStopPatience = 50ms;
constexpr Duration kStopPause = 50us;

// The arguments of clone().
constexpr size_t kFlags = 0;
constexpr size_t kChildId = 3;

bool may_copy_memory(pid_t thread, const SleepingCall& call) {
  if (call.number == SYS_clone3) {  // As glibc starts threads and programs.
    uint64_t flags = 0;
    return !peek_memory(thread, call.arguments[0], std::as_writable_bytes(std::span(&flags, 1))) ||
           (flags & CLONE_VM) == 0;
  }
  return call.number == SYS_fork ||
         (call.number == SYS_clone && (call.arguments[kFlags] & CLONE_VM) == 0);
}

struct Forks {
  std::vector<std::pair<pid_t, SleepingCall>> calls;
  bool complete = true;  // A thread that runs does not say what call it is in.
};

Forks forks_now(pid_t parent, pid_t helper) {
  Forks forks;
  for (const pid_t thread : threads_of(parent)) {
    const char state = thread == helper ? 'S' : thread_stat(thread).value_or(TaskStat{}).state;
    const auto call = state == 'D' ? sleeping_call(thread) : std::nullopt;
    forks.complete &= state != 'R' && (state != 'D' || call);
    if (call && may_copy_memory(thread, *call)) {
      forks.calls.emplace_back(thread, *call);
    }
  }
  return forks;
}

Forks forks_of(pid_t parent, pid_t helper) {
  Forks forks = forks_now(parent, helper);
  for (const Instant until = monotonic_now() + kStopPatience;
       !forks.complete && monotonic_now() < until; forks = forks_now(parent, helper)) {
    std::this_thread::sleep_for(kStopPause);
  }
  return forks;
}

std::optional<uintptr_t> child_id_address(const SleepingCall& call) {
  return call.number == SYS_clone && (call.arguments[kFlags] & CLONE_CHILD_SETTID) != 0
             ? std::optional(call.arguments[kChildId])
             : std::nullopt;
}

std::optional<Path> cgroup_named_by(pid_t thread, const SleepingCall& call) {
  clone_args arguments{};
  if (call.number != SYS_clone3 || call.arguments[1] < sizeof arguments ||
      !peek_memory(thread, call.arguments[0], std::as_writable_bytes(std::span(&arguments, 1))) ||
      (arguments.flags & (CLONE_INTO_CGROUP | CLONE_VM)) != CLONE_INTO_CGROUP) {
    return std::nullopt;
  }
  // The descriptor's own name is in the program's mount namespace, and may not be writable there.
  const auto folder = borrow_descriptor(thread, static_cast<int>(arguments.cgroup));
  return folder ? cgroup_opened_as(*folder, thread) : std::nullopt;
}

}  // namespace

ChildGate ChildGate::close(const Userfaultfd& child, std::span<const pid_t> parents, pid_t helper) {
  ChildGate gate;
  for (const pid_t parent : parents) {
    const Forks forks = forks_of(parent, helper);
    bool tight = forks.complete;
    // Any of them may be the one that has made this child.
    for (const auto& [thread, call] : forks.calls) {
      const auto id = child_id_address(call);
      tight &= id && gate.protect(child, *id);
      if (const auto cgroup = cgroup_named_by(thread, call)) {
        gate.keep(FreezerCgroup::in(*cgroup));
      }
    }
    if (!tight) {
      gate.keep(FreezerCgroup::around(parent));
    }
  }
  if (gate.protection_suffices_ && gate.protected_.empty()) {
    gate.protection_suffices_ = failure("no process of the container was seen to fork");
  }
  return gate;
}

void ChildGate::keep(Result<FreezerCgroup> freezer) {
  if (!freezer) {
    protection_suffices_ = freezer.error();
    return;
  }
  freezers_.push_back(*std::move(freezer));
  if (protection_suffices_) {
    protection_suffices_ = failure("it was not forked into the frozen cgroup");
  }
}

Status ChildGate::has_stopped(pid_t child) const {
  const auto has_child = [&](const FreezerCgroup& freezer) { return freezer.has(child); };
  return std::ranges::any_of(freezers_, has_child) ? Status() : protection_suffices_;
}

void ChildGate::release_parents() const {
  std::ranges::for_each(freezers_, &FreezerCgroup::release_parent);
}

// A page that is missing stops the child too, since nobody serves its faults yet.
bool ChildGate::protect(const Userfaultfd& child, uintptr_t address) {
  const Range page = Range::of_pages(round_down(address, kPageSize), 1);
  if (child.is_registered_shared(page.start)) {
    return false;  // Its registration and its protection must stay as they are.
  }
  if (child.state_of(page) == Userfaultfd::State::kUnregistered && child.register_range(page)) {
    borrowed_.push_back(page);
  }
  protected_.push_back(page);
  return child.write_protect(page);
}

void ChildGate::open(const Userfaultfd& child) {
  for (const Range page : protected_) {
    child.allow_writes(page);
  }
  for (const Range page : borrowed_) {
    (void)child.unregister_range(page);
  }
  freezers_.clear();
}

}  // namespace spillway
