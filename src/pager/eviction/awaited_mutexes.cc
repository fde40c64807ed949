#include "pager/eviction/awaited_mutexes.h"

#include "container/procfs.h"
#include "pager/process/tracing/interrupted_call.h"

namespace spillway::pager {
namespace {

// About twenty times what it takes to look at one.
constexpr Duration kRestPerThread = 400us;
constexpr Duration kAwaitedFor = 30s;
constexpr size_t kMostRemembered = 256;  // Besides those of the last look.

}  // namespace

bool AwaitedMutexes::look_is_due(pid_t process) {
  const Instant now = monotonic_now();
  const std::lock_guard lock(mutex_);
  Instant& next_look = by_process_[process].next_look;
  if (now < next_look) {
    return false;
  }
  next_look = now + kRestPerThread;
  return true;
}

void AwaitedMutexes::look_at(pid_t process, std::span<const pid_t> sharers) {
  const Instant now = monotonic_now();
  std::vector<pid_t> threads = threads_of(process);
  for (const pid_t sharer : sharers) {
    std::ranges::copy(threads_of(sharer), std::back_inserter(threads));
  }
  std::vector<uintptr_t> awaited;
  for (const pid_t thread : threads) {
    const auto call = sleeping_call(thread);
    if (const auto word = call ? mutex_awaited_by(call->number, call->arguments) : std::nullopt) {
      awaited.push_back(*word);
      any_seen_ = true;
    }
  }

  const std::lock_guard lock(mutex_);
  Sightings& own = by_process_[process];
  own.next_look = now + std::ssize(threads) * kRestPerThread;
  const bool crowded = own.last_seen.size() > kMostRemembered;
  std::erase_if(own.last_seen,
                [&](const auto& entry) { return crowded || now - entry.second > kAwaitedFor; });
  for (const uintptr_t word : awaited) {
    own.last_seen[word] = now;
  }
  std::erase_if(by_process_,
                [&](const auto& entry) { return now - entry.second.next_look > kAwaitedFor; });
}

std::vector<uintptr_t> AwaitedMutexes::of(pid_t process) {
  const std::lock_guard lock(mutex_);
  std::vector<uintptr_t> words;
  if (const auto found = by_process_.find(process); found != by_process_.end()) {
    for (const auto& [word, seen_at] : found->second.last_seen) {
      words.push_back(word);
    }
  }
  return words;
}

}  // namespace spillway::pager
