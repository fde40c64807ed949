#include "pager/eviction/last_surveys.h"

#include <algorithm>

#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr Duration kLastSurveyAfter = 100ms;

}  // namespace

LastSurveys::LastSurveys(std::function<void(const SpaceRegistry::Pointer&)> survey)
    : survey_(std::move(survey)), thread_(start_thread("last-surveys", [this] { work(); })) {}

LastSurveys::~LastSurveys() {
  std::unique_lock lock(mutex_);
  closed_ = true;
  lock.unlock();
  changed_.notify_one();
  thread_.join();
}

void LastSurveys::note_eviction(const SpaceRegistry::Pointer& space) {
  const std::lock_guard lock(mutex_);
  if (due_.empty()) {
    changed_.notify_one();
  }
  due_[space] = monotonic_now() + kLastSurveyAfter;
}

void LastSurveys::work() {
  run_promptly(0);  // A survey holds a lock that the evicting threads need.
  std::unique_lock lock(mutex_);
  while (!closed_) {
    const auto next = std::ranges::min_element(due_, {}, [](auto& each) { return each.second; });
    if (next == due_.end()) {
      changed_.wait(lock);
    } else if (const Duration left = next->second - monotonic_now(); left > 0s) {
      changed_.wait_for(lock, left);
    } else {
      const std::weak_ptr<PagedSpace> chosen = due_.extract(next).key();
      lock.unlock();
      if (const SpaceRegistry::Pointer space = chosen.lock()) {
        survey_(space);
      }
      lock.lock();
    }
  }
}

}  // namespace spillway::pager
