#include "policy/eviction/pending_advice.h"

#include <mutex>

namespace spillway::policy {

struct PendingAdvice::Mailbox {
  std::mutex mutex;
  Ended ended;
};

struct PendingAdvice::Task {
  Task(const Advice& given, std::shared_ptr<Mailbox> to) : advice(given), mailbox(std::move(to)) {
    outcome.joined_frame = advice.joined_frame;
  }
  Task(const Task&) = delete;
  ~Task() {
    const std::lock_guard lock(mailbox->mutex);
    mailbox->ended.emplace_back(advice, std::move(outcome));
  }

  const Advice advice;
  const std::shared_ptr<Mailbox> mailbox;
  Outcome outcome;
};

PendingAdvice::PendingAdvice(AdviceQueue& queue, std::shared_ptr<SoftLimit> limit)
    : queue_(queue), limit_(std::move(limit)), mailbox_(std::make_shared<Mailbox>()) {}

void PendingAdvice::add(const Advice& advice, Instant now) {
  ++count_;
  freed_bytes_ += advice.freed_bytes;
  queue_.add(now, [task = std::make_shared<Task>(advice, mailbox_), limit = limit_] {
    task->outcome = carry_out(task->advice, *limit);
  });
}

PendingAdvice::Ended PendingAdvice::collect() {
  const std::lock_guard lock(mailbox_->mutex);
  for (const auto& [advice, outcome] : mailbox_->ended) {
    --count_;
    freed_bytes_ -= advice.freed_bytes;
  }
  return std::exchange(mailbox_->ended, {});
}

}  // namespace spillway::policy
