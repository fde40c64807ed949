#include "container/memory/layout_calls.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <set>

namespace spillway {
namespace {

constexpr int kMostKeptOpen = 2048;  // For all processes together.
std::atomic<int> kept_open = 0;

Range pages_of(uint64_t start, uint64_t bytes) {
  return {start, start + round_up(bytes, kPageSize)};
}

LayoutCall mremap_call(const std::array<uint64_t, 6>& arguments) {
  const auto [start, old_bytes, new_bytes, flags, target, unused] = arguments;
  const Range before = pages_of(start, old_bytes);
  const Range after = pages_of(start, new_bytes);
  if ((flags & MREMAP_FIXED) != 0) {
    return {.unmaps = pages_of(target, new_bytes),
            .may_move = before,
            .moves_only_part = after.end < before.end};
  }
  if ((flags & MREMAP_DONTUNMAP) != 0 || after.end > before.end) {
    return {.may_move = before};
  }
  return {.unmaps = {after.end, before.end}};
}

LayoutCall brk_call(uintptr_t new_end, const MemoryView& view) {
  const Range next = view.mapping_from(new_end).value_or(Mapping{}).range;
  return {.unmaps = {new_end, next.start > new_end ? next.start : next.end}};
}

}  // namespace

std::optional<LayoutCall> LayoutCall::of(const SleepingCall& call, const MemoryView& view) {
  const Range named = pages_of(call.arguments[0], call.arguments[1]);
  switch (call.number) {
    case SYS_madvise: {
      const auto advice = static_cast<int>(call.arguments[2]);
      return advice == MADV_DONTNEED || advice == MADV_FREE || advice == MADV_DONTNEED_LOCKED
                 ? std::optional(LayoutCall{.discards = named})
                 : std::nullopt;
    }
    case SYS_mmap:
      return (call.arguments[3] & MAP_FIXED) != 0 ? std::optional(LayoutCall{.unmaps = named})
                                                  : std::nullopt;
    case SYS_munmap:
      return LayoutCall{.unmaps = named};
    case SYS_mremap:
      return mremap_call(call.arguments);
    case SYS_brk:
      return brk_call(round_up(named.start, kPageSize), view);
    default:
      return std::nullopt;
  }
}

LayoutCalls::~LayoutCalls() {
  for (const Thread& thread : threads_) {
    kept_open -= thread.call ? 1 : 0;
  }
}

LayoutCalls::Answers LayoutCalls::under_way(pid_t member, pid_t helper, const MemoryView& view) {
  if (std::exchange(member_, member) != member) {
    folder_ = Fd(::open(proc_path(member, "task").c_str(), O_RDONLY | O_CLOEXEC));
  }
  // The folder has a link for each thread, and two more.
  struct stat folder {};
  ::fstat(folder_.get(), &folder);
  if (std::exchange(outdated_, false) || folder.st_nlink != threads_.size() + 2) {
    list_threads();
  }
  Answers answers;
  // Returns whether the thread could begin one, or its next, at any moment.
  const auto note_call_of = [&](Thread& thread) {
    const auto asleep = ask(thread);
    if (auto call = asleep ? LayoutCall::of(*asleep, view) : std::nullopt) {
      call->awaits_reading = wait_channel(thread.id).starts_with("userfaultfd_event");
      answers.calls.push_back(*call);
      return true;
    }
    answers.complete &= asleep.has_value();
    return !asleep || asleep->number < 0;
  };
  std::vector<Thread*> busy;
  for (Thread& thread : threads_) {
    if (thread.id != helper && note_call_of(thread)) {
      busy.push_back(&thread);
    }
  }
  if (std::ranges::any_of(answers.calls, &LayoutCall::awaits_reading)) {
    answers = {};
    for (Thread* thread : busy) {
      note_call_of(*thread);
    }
  }
  answers.threads = threads_.size() - std::ranges::count(threads_, helper, &Thread::id);
  return answers;
}

void LayoutCalls::list_threads() {
  const std::vector<pid_t> listed = threads_of(member_);
  std::set<pid_t> unknown(listed.begin(), listed.end());
  std::erase_if(threads_, [&](const Thread& thread) {
    const bool ended = unknown.erase(thread.id) == 0;
    kept_open -= ended && thread.call ? 1 : 0;
    return ended;
  });
  for (const pid_t id : unknown) {
    threads_.push_back({id});
  }
}

std::optional<SleepingCall> LayoutCalls::ask(Thread& thread) {
  Fd opened = thread.call ? Fd() : open_sleeping_call(thread.id);
  auto asleep = read_sleeping_call(thread.call ? thread.call : opened);
  if (opened && kept_open < kMostKeptOpen) {
    ++kept_open;
    thread.call = std::move(opened);
  }
  outdated_ |= asleep && asleep->gone;  // The count may hide that another has begun.
  return asleep;
}

}  // namespace spillway
