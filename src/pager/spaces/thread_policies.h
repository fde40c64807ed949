#pragma once

#include <sys/types.h>

#include <memory>

#include "base/spin_mutex.h"
#include "pager/policy/fetch_policy.h"

namespace spillway::pager {

// A FetchPolicy for each thread of a process. Beyond a few dozen, threads share them, so that a new
// thread starts with what an earlier one has learned. Thread-safe.
class ThreadPolicies {
 public:
  Fetch choose(pid_t thread, const FetchPolicy::Fault& fault,
               const FetchPolicy::Conditions& conditions, PageView& view) {
    Entry& entry = entries_[static_cast<size_t>(thread) % entries_.size()];
    const std::lock_guard lock(entry.mutex);
    if (!entry.policy) {
      entry.policy = std::make_unique<FetchPolicy>(shared_);
    }
    return entry.policy->choose(fault, conditions, view);
  }

  PageSet being_walked(uintptr_t base, Instant now) {
    PageSet pages;
    for (Entry& entry : entries_) {
      if (const std::lock_guard lock(entry.mutex); entry.policy) {
        pages |= entry.policy->being_walked(base, now);
      }
    }
    return pages;
  }

 private:
  struct alignas(64) Entry {
    SpinMutex mutex;
    std::unique_ptr<FetchPolicy> policy;
  };

  FetchPolicy::Shared shared_;
  std::array<Entry, 31> entries_;
};

}  // namespace spillway::pager
