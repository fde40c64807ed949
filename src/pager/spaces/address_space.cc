#include "pager/spaces/address_space.h"

#include <sys/random.h>

#include <algorithm>
#include <set>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

// For a wait that is nearly always a matter of microseconds.
void back_off(int tries) {
  constexpr int kEagerTries = 300;
  if (tries < kEagerTries) {
    std::this_thread::yield();
  } else {
    std::this_thread::sleep_for(50us);
  }
}

}  // namespace

AddressSpace::AddressSpace(Family& family, Ties ties, PageMap map)
    : family_(family), ties_(std::move(ties)), map_(std::move(map)) {
  CHECK(::getrandom(name_.data(), name_.size(), 0) == sizeof name_);
  write_name();
}

AddressSpace::~AddressSpace() {
  ties_.anchor->release(ties_.faults.fd());
  ties_.anchor->release(ties_.doorbell.fd());
}

void AddressSpace::write_name() {
  std::array<std::byte, kPageSize> page{};
  std::ranges::copy(name_, page.begin());
  const auto [copied, error] = faults().copy(Range::of_pages(name_page(), 1), page.data());
  if (copied > 0 || error == EEXIST) {
    named_ = true;
  }
}

bool AddressSpace::gone() const {
  return faults().state_of(Range::of_pages(name_page(), 1)) == Userfaultfd::State::kGone;
}

// Either kills the helper. A child made by vfork may outlive that, and is then found in its place.
bool AddressSpace::is_being_torn_down() {
  const pid_t earlier = process_;
  const auto known = foothold();
  if (!family_.find_process_of(*this)) {
    return earlier != 0;
  }
  const auto helper = known ? thread_stat(known->helper->id()) : std::nullopt;
  return known && process_ == earlier && (!helper || helper->virtual_bytes == 0);
}

bool AddressSpace::layout_is_changing() const {
  return faults().state_of(Range::of_pages(name_page(), 1)) == Userfaultfd::State::kChanging;
}

Tracer::Hold AddressSpace::hold_still() const {
  return family_.tracer().hold(process_);
}

bool AddressSpace::pageable(const Mapping& mapping, const Foothold& foothold) const {
  return mapping.anonymous && !mapping.range.overlaps(ties_.pages()) &&
         !mapping.range.overlaps(foothold.helper->territory());
}

std::optional<pid_t> AddressSpace::any_thread() {
  if (const auto known = foothold(); known && known->helper->alive()) {
    return known->helper->id();
  }
  return family_.find_process_of(*this) ? live_thread_of(process_) : std::nullopt;
}

std::shared_ptr<const MemoryView> AddressSpace::view() {
  if (const auto known = foothold()) {
    return {known, &known->view};
  }
  const auto thread = any_thread();
  auto opened = thread ? MemoryView::open(*thread) : failure("it has no thread");
  return opened ? std::make_shared<MemoryView>(*std::move(opened)) : nullptr;
}

void AddressSpace::begin_departure(std::span<const Range> runs, std::function<void()> finish) {
  departures_.push_back({{runs.begin(), runs.end()}, std::move(finish)});
}

void AddressSpace::finish_departure(Range concerning) {
  std::erase_if(departures_, [&](const Departing& departure) {
    const bool concerned = concerning.overlaps(region_range(region_of(departure.runs[0].start)));
    if (concerned) {
      departure.finish();
    }
    return concerned;
  });
}

void AddressSpace::read_all() {
  read_until([&, asked_at = monotonic_now()] { return emptied_at_.load() > asked_at; });
}

void AddressSpace::read_all_if_convenient() {
  if (!lock_.is_busy()) {
    read_all();
  }
}

std::optional<Fault> AddressSpace::next_fault(pid_t thread, const std::function<bool()>& give_up) {
  std::optional<Fault> own;
  read_until([&] { return own || (own = inbox_.take(thread)) || give_up(); });
  return own || give_up() ? own : inbox_.take(Inbox::kAnyThread);
}

// What one thread reads may satisfy those that are waiting for their turn.
void AddressSpace::read_until(const std::function<bool()>& satisfied) {
  if (!satisfied()) {
    const LayoutLock::Reading reading(lock_);
    read_while_alone(satisfied);
  }
}

// A thread that faults inside a system call with a signal or a stop pending does not sleep: it
// raises the fault again and again until the page is in. So the queue may never be empty. But it is
// read oldest first, so once a fault comes a second time, all that were there at first are read.
void AddressSpace::read_while_alone(const std::function<bool()>& satisfied) {
  const Instant began = monotonic_now();
  std::vector<Fault> seen;
  for (bool repeated = false; !satisfied();) {
    const Instant now = monotonic_now();
    if ((repeated && !layout_is_changing()) || !faults().has_message()) {
      emptied_at_ = repeated ? began : now;
      races_in_a_row_ = 0;
      return;
    }
    lock_.pause_ioctls();
    read_queued([&](const Fault& fault) {
      if (std::ranges::count(seen, fault) > 0) {
        repeated = true;
      } else {
        seen.push_back(fault);
      }
      inbox_.put(fault);
    });
  }
}

void AddressSpace::settle_layout() {
  read_until_settled([this](const FaultTaker& take_fault) { read_queued(take_fault); });
  races_in_a_row_ = 0;
}

void AddressSpace::read_until_settled(const std::function<void(const FaultTaker&)>& read_some) {
  std::set<uintptr_t> faulted;  // A thread that is being stopped can repeat one without end.
  for (int tries = 0; layout_is_changing(); ++tries) {
    if (faults().has_message()) {
      read_some([&](const Fault& fault) { faulted.insert(fault.page); });
    } else {
      back_off(tries);
    }
  }
  for (const uintptr_t page : faulted) {
    faults().wake(Range::of_pages(page, 1));
  }
}

}  // namespace spillway::pager
