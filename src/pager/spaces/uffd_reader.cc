#include "pager/spaces/uffd_reader.h"

#include <algorithm>

#include "pager/process/memory/spinning_threads.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

}  // namespace

void UffdReader::read_all() {
  read_until([&, asked_at = monotonic_now()] { return emptied_at_.load() > asked_at; });
}

void UffdReader::read_all_if_convenient() {
  if (!lock_.is_busy()) {
    read_all();
  }
}

std::optional<Fault> UffdReader::next_fault(pid_t thread, const std::function<bool()>& give_up) {
  std::optional<Fault> own;
  read_until([&] { return own || (own = fault_queue_.take(thread)) || give_up(); });
  return own || give_up() ? own : fault_queue_.take(FaultQueue::kAnyThread);
}

// What one thread reads may satisfy those that are waiting for their turn.
void UffdReader::read_until(const std::function<bool()>& satisfied) {
  if (!satisfied()) {
    const LayoutLock::Reading reading(lock_);
    read_while_alone(satisfied);
  }
}

// A thread that faults inside a system call with a signal or a stop pending does not sleep: it
// raises the fault again and again until the page is in. So the queue may never be empty. But it is
// read oldest first, so once a fault comes a second time, all that were there at first are read.
void UffdReader::read_while_alone(const std::function<bool()>& satisfied) {
  const Instant began = monotonic_now();
  std::vector<Fault> seen;
  SpinningThreads spinning([this] { return process_.processes(); });
  for (bool repeated = false; !satisfied();) {
    const Instant now = monotonic_now();
    if ((repeated && !process_.layout_is_changing()) || !process_.uffd().has_message()) {
      emptied_at_ = repeated ? began : now;
      layout_.note_at_rest();
      return;
    }
    lock_.pause_ioctls();
    read_one([&](const Fault& fault) {
      if (std::ranges::count(seen, fault) > 0) {
        repeated = true;
      } else {
        seen.push_back(fault);
      }
      spinning.note_fault(fault.thread);
      fault_queue_.put(fault);
    });
  }
}

void UffdReader::settle_layout() {
  layout_.read_until_settled([this](const FaultTaker& take_fault) { read_one(take_fault); });
  layout_.note_at_rest();
}

// For when a message has just been seen. If it is an event, all that follow are read too.
void UffdReader::read_one(const FaultTaker& take_fault) {
  if (process_.layout_is_changing()) {
    lock_.upgrade();
    layout_.follow(std::nullopt);
  } else if (auto message = process_.read_message();
             message && std::holds_alternative<Fault>(*message)) {
    take_fault(std::get<Fault>(*message));
  } else if (message) {
    lock_.upgrade();
    layout_.follow(std::move(message));
  }
}

}  // namespace spillway::pager
