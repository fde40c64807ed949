#include "pager/spaces/uffd_reader.h"

#include <algorithm>
#include <thread>

#include "container/memory/spinning_threads.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

constexpr Duration kCallerPatience = 200us;
constexpr Duration kCallerPatienceAmidFaults = 10ms;
constexpr Duration kQuickestChange = 3us;
constexpr int kMostQuestions = 3;
constexpr Duration kRunOfRaces = 3ms;
constexpr Duration kPauseBetweenRaces = 300us;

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
  SpinningThreads spinning(process_.pid());
  for (bool repeated = false; !satisfied();) {
    const Instant now = monotonic_now();
    if ((repeated && !process_.layout_is_changing()) || !process_.uffd().has_message()) {
      emptied_at_ = repeated ? began : now;
      layout_.note_at_rest();
      return;
    }
    lock_.pause_ioctls();
    read_queued([&](const Fault& fault) {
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
  read_until_settled(process_, [this](const FaultTaker& take_fault) { read_queued(take_fault); });
  layout_.note_at_rest();
}

// For when a message has just been seen. It may not read them all.
void UffdReader::read_queued(const FaultTaker& take_fault) {
  // If no event is on its way, the message is a fault, unless that is withdrawn and a change is
  // made before we read. There is time for both only if we are preempted, and then we ask again.
  for (int tries = 1; true; ++tries) {
    const Instant asked_at = monotonic_now();
    if (process_.layout_is_changing()) {
      break;
    }
    if (monotonic_now() - asked_at < kQuickestChange || tries == kMostQuestions) {
      read_one({}, take_fault);
      return;
    }
  }
  // Do not read until some thread is found asleep in a layout call: the read could bring an event
  // that no snapshot has seen. No fault could be served before the layout is at rest anyway.
  lock_.upgrade();
  std::optional<Tracer::PtraceStop> stop;
  const Instant start = monotonic_now();
  while (!read_if_expected(stop.has_value(), take_fault) && process_.layout_is_changing() &&
         process_.uffd().has_message()) {
    // An event from process_madvise(), an io_uring or another process has no such thread. It is
    // read with the process stopped, so that no fork can begin meanwhile and leave its order in
    // doubt.
    if (monotonic_now() - start >
        (process_.uffd().has_faults() ? kCallerPatienceAmidFaults : kCallerPatience)) {
      stop.emplace(process_.stop_threads());
    } else {
      std::this_thread::yield();
    }
  }
}

bool UffdReader::read_if_expected(bool or_else_anyway, const FaultTaker& take_fault) {
  // The fork barrier is asked last, so that the calls in the snapshot precede any fork that it does
  // not show.
  const bool was_forking = process_.fork_is_under_way();
  const PendingCalls pending = was_forking ? PendingCalls() : inspector_.snapshot();
  if ((was_forking || process_.fork_is_under_way()) && layout_.order_matters(kUserAddresses)) {
    layout_.settle_race(std::nullopt);
  } else if (pending.is_race) {
    // In a run of races, the other threads would else have no time to run, nor to be served, since
    // a ptrace stop withdraws their faults.
    if (monotonic_now() - layout_.last_race() < kRunOfRaces) {
      std::this_thread::sleep_for(kPauseBetweenRaces);
    }
    // A fault can be withdrawn, and an event come in its place.
    while (pending.unmapped.empty() && process_.uffd().has_faults() &&
           read_one({}, take_fault) == Reading::kFault) {
    }
    layout_.settle_race(std::nullopt);
  } else if (pending.events > 0 || or_else_anyway) {
    // All at once, since reading one hides the threads of the others for a while.
    for (size_t left = std::max<size_t>(pending.events, 1); left > 0;) {
      const Reading reading = read_one(pending, take_fault);
      left = reading == Reading::kFault ? left : reading == Reading::kExpected ? left - 1 : 0;
    }
  } else {
    return false;
  }
  return true;
}

UffdReader::Reading UffdReader::read_one(const PendingCalls& pending,
                                         const FaultTaker& take_fault) {
  auto message = process_.read_message();
  if (!message) {
    return Reading::kOther;
  }
  if (const auto* fault = std::get_if<Userfaultfd::Fault>(&*message)) {
    take_fault(*fault);
    return Reading::kFault;
  }
  lock_.upgrade();
  const bool expected = pending.explains(*message);
  const bool moves = std::holds_alternative<Remapped>(*message);
  if (expected || !is_change(*message) || !process_.fork_is_under_way()) {
    layout_.apply(*std::move(message), expected);
  } else {
    layout_.apply_in_doubt(*std::move(message));
  }
  return expected && !moves ? Reading::kExpected : Reading::kOther;
}

}  // namespace spillway::pager
