#pragma once

#include <memory>
#include <vector>

#include "policy/advice_queue.h"
#include "policy/eviction/advising.h"

namespace spillway::policy {

// One container's advice that has been queued for other threads, and has not been collected.
class PendingAdvice {
 public:
  using Ended = std::vector<std::pair<Advice, Outcome>>;

  PendingAdvice(AdviceQueue& queue, std::shared_ptr<SoftLimit> limit);

  void add(const Advice& advice, Instant now);
  // Each ends in time, unless swap is stalled. One that the queue has dropped has changed nothing.
  Ended collect();

  size_t count() const { return count_; }
  uint64_t freed_bytes() const { return freed_bytes_; }

 private:
  struct Mailbox;
  struct Task;

  AdviceQueue& queue_;
  const std::shared_ptr<SoftLimit> limit_;
  const std::shared_ptr<Mailbox> mailbox_;  // The tasks may outlive this object.
  size_t count_ = 0;
  uint64_t freed_bytes_ = 0;
};

}  // namespace spillway::policy
