#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"

namespace spillway::policy {

// A few threads that give the kernel advice, the most urgent first. They may wait for the swap
// device for ever, and nobody waits for them. Advice that is long overdue is dropped, so the queue
// stays short.
class AdviceQueue {
 public:
  AdviceQueue(const char* thread_name, size_t threads);
  AdviceQueue(const AdviceQueue&) = delete;
  ~AdviceQueue();

  // `give` must use none of the process's descriptors.
  void add(Instant due, std::function<void()> give);

 private:
  struct Shared;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace spillway::policy
