#include "policy/advice_queue.h"

#include <condition_variable>
#include <map>
#include <mutex>

#include "os/swap_safety.h"

namespace spillway::policy {
namespace {

constexpr Duration kAdviceStaleAfter = 200ms;

}  // namespace

struct AdviceQueue::Shared {
  std::mutex mutex;
  std::condition_variable changed;
  std::multimap<Instant, std::function<void()>> waiting;
  bool stopping = false;

  void drop_stale() {
    waiting.erase(waiting.begin(), waiting.lower_bound(monotonic_now() - kAdviceStaleAfter));
  }

  void work() {
    for (std::unique_lock lock(mutex); !stopping;) {
      drop_stale();
      if (waiting.empty()) {
        changed.wait(lock);
        continue;
      }
      const auto first = waiting.extract(waiting.begin());
      lock.unlock();
      first.mapped()();
      lock.lock();
    }
  }
};

AdviceQueue::AdviceQueue(const char* thread_name, size_t threads)
    : shared_(std::make_shared<Shared>()) {
  for (size_t i = 0; i < threads; ++i) {
    start_thread_that_may_wait_for_swap(thread_name, [shared = shared_] { shared->work(); });
  }
}

AdviceQueue::~AdviceQueue() {
  const std::lock_guard lock(shared_->mutex);
  shared_->stopping = true;
  shared_->changed.notify_all();
}

void AdviceQueue::add(Instant due, std::function<void()> give) {
  {
    const std::lock_guard lock(shared_->mutex);
    shared_->drop_stale();
    shared_->waiting.emplace(due, std::move(give));
  }
  shared_->changed.notify_one();
}

}  // namespace spillway::policy
