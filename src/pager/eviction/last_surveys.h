#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>

#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Calls `survey`, on a thread of its own, for each address space from which pages have stopped
// leaving a moment ago. Thread-safe.
class LastSurveys {
 public:
  explicit LastSurveys(std::function<void(const SpaceRegistry::Pointer&)> survey);
  ~LastSurveys();

  void note_eviction(const SpaceRegistry::Pointer& space);

 private:
  void work();

  const std::function<void(const SpaceRegistry::Pointer&)> survey_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::weak_ptr<PagedSpace>, Instant, std::owner_less<>> due_;
  bool closed_ = false;
  std::thread thread_;
};

}  // namespace spillway::pager
