#include "pager/address_space.h"

#include <poll.h>
#include <sys/random.h>

#include <algorithm>
#include <thread>

#include "container/procfs.h"
#include "pager/address_spaces.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;
using Forked = Userfaultfd::Forked;
using Remapped = Userfaultfd::Remapped;
using Removed = Userfaultfd::Removed;
using Unmapped = Userfaultfd::Unmapped;

Range destination(const Remapped& move) {
  return {move.to, move.to + move.from.bytes()};
}

}  // namespace

AddressSpace::AddressSpace(AddressSpaces& family, Ties ties, PageMap map)
    : family_(family), ties_(std::move(ties)), map_(std::move(map)) {
  CHECK(::getrandom(name_.data(), name_.size(), 0) == sizeof name_);
  write_name();
}

AddressSpace::~AddressSpace() {
  ties_.anchor->release(ties_.faults.fd());
  ties_.anchor->release(ties_.doorbell.fd());
}

void AddressSpace::write_name() const {
  std::array<std::byte, kPageSize> page{};
  std::ranges::copy(name_, page.begin());
  faults().copy(Range::of_pages(name_page(), 1), page.data());
}

bool AddressSpace::gone() const {
  return faults().state_of(Range::of_pages(name_page(), 1)) == Userfaultfd::State::kGone;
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

void AddressSpace::begin_departure(uintptr_t region, std::function<void()> finish) {
  CHECK(!finish_departure_);
  departing_region_ = region;
  finish_departure_ = std::move(finish);
}

void AddressSpace::finish_departure(Range concerning) {
  if (finish_departure_ && concerning.overlaps(region_range(departing_region_))) {
    std::exchange(finish_departure_, nullptr)();
  }
}

std::optional<Fault> AddressSpace::next_fault() {
  while (auto message = faults().read()) {
    if (const auto* fault = std::get_if<Fault>(&*message)) {
      return *fault;
    }
    apply(std::move(*message));
  }
  return std::nullopt;
}

void AddressSpace::settle_layout() {
  read_until_settled([this](Userfaultfd::Message change) { apply(std::move(change)); });
}

void AddressSpace::read_until_settled(
    const std::function<void(Userfaultfd::Message)>& take_change) {
  constexpr int kEagerTries = 200;
  std::vector<uintptr_t> faulted;
  for (int tries = 0; layout_is_changing(); ++tries) {
    if (auto message = faults().read(); !message) {
      tries < kEagerTries ? std::this_thread::yield() : std::this_thread::sleep_for(50us);
    } else if (const auto* fault = std::get_if<Fault>(&*message)) {
      faulted.push_back(fault->page);
    } else {
      take_change(std::move(*message));
    }
  }
  for (const uintptr_t page : faulted) {
    faults().wake(Range::of_pages(page, 1));
  }
}

void AddressSpace::apply(Userfaultfd::Message change) {
  if (auto* fork = std::get_if<Forked>(&change)) {
    finish_departure();
    apply_fork(std::move(fork->child));
  } else if (const auto* move = std::get_if<Remapped>(&change)) {
    finish_departure();
    apply_remap(*move);
  } else if (const auto* removal = std::get_if<Removed>(&change)) {
    finish_departure(removal->range);
    map_.discard(removal->range);
  } else {
    const Range range = std::get<Unmapped>(change).range;
    finish_departure(range);
    map_.forget(range);
  }
}

void AddressSpace::apply_fork(Fd child_faults) {
  ties_.anchor->hold(child_faults);  // Before the child can run.
  PageMap inherited = map_.copy(kUserAddresses, 0);
  if (inherited.has_slots(kUserAddresses)) {
    const auto thread = any_thread();
    // If nobody is left to ask, the forking thread has been killed and its child will never run.
    for (const Range range :
         thread ? ranges_not_inherited(*thread).value_or({}) : std::vector<Range>()) {
      inherited.forget(range);
    }
  }
  Ties ties{Userfaultfd(std::move(child_faults)), Userfaultfd(answer_doorbell()), name_page(),
            ties_.anchor};
  ties_.anchor->hold(ties.doorbell.fd());
  family_.add(std::make_shared<AddressSpace>(family_, std::move(ties), std::move(inherited)));
}

// The bell stays silent only if the fork has been killed, or the program has unmapped its page.
Fd AddressSpace::answer_doorbell() {
  const Range page = Range::of_pages(name_page() + kPageSize, 1);
  while (ties_.doorbell.fd() && ties_.doorbell.state_of(page) == Userfaultfd::State::kChanging) {
    pollfd ring{ties_.doorbell.fd().get(), POLLIN};
    ::poll(&ring, 1, 1);
    auto message = ties_.doorbell.read();
    if (auto* fork = message ? std::get_if<Forked>(&*message) : nullptr) {
      return std::move(fork->child);
    }
    if (gone()) {
      break;
    }
  }
  return {};
}

// Threads queue their events after dropping the kernel's lock, so not always in the order of their
// changes: we may hear that a mapping has moved to an address before we hear that the last one left
// it, and would then forget the wrong one's pages. The mover is still waiting, for us to read that
// its old range is unmapped. If all threads are stopped before we do, no event that follows can be
// about anything that these moves have put in place.
void AddressSpace::apply_remap(const Remapped& first) {
  Changes changes;
  changes.emplace_back(first);
  if (map_.has_slots(first.from) || map_.has_slots(destination(first))) {
    const auto thread = any_thread();
    const auto stat = thread ? thread_stat(*thread) : std::nullopt;
    if (stat && stat->threads > (foothold() ? 2 : 1)) {
      const Tracer::Hold hold = hold_still();
      read_until_settled([&](Userfaultfd::Message change) {
        if (std::holds_alternative<Forked>(change)) {
          apply(std::move(change));  // It is waiting at the doorbell.
        } else {
          changes.push_back(std::move(change));
        }
      });
    }
  }
  apply_together(std::move(changes));
}

// Everything leaves before anything arrives.
void AddressSpace::apply_together(Changes changes) {
  const auto source_was_unmapped = [&](const Remapped& move) {
    return std::ranges::any_of(changes, [&](const Userfaultfd::Message& other) {
      return std::holds_alternative<Unmapped>(other) &&
             std::get<Unmapped>(other).range == move.from;
    });
  };
  std::vector<std::pair<Range, PageMap>> arrivals;
  for (const Userfaultfd::Message& change : changes) {
    if (const auto* move = std::get_if<Remapped>(&change)) {
      PageMap pages = map_.copy(move->from, move->to);
      map_.forget(move->from);
      if (source_was_unmapped(*move)) {
        arrivals.emplace_back(destination(*move), std::move(pages));
      } else {
        // With MREMAP_DONTUNMAP the mover did not wait, so later events do come after.
        map_.paste(destination(*move), std::move(pages));
      }
    } else if (const auto* removal = std::get_if<Removed>(&change)) {
      map_.discard(removal->range);
    } else {
      map_.forget(std::get<Unmapped>(change).range);
    }
  }
  for (auto& [range, pages] : arrivals) {
    map_.paste(range, std::move(pages));
  }
}

}  // namespace spillway::pager
