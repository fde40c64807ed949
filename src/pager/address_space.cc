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

constexpr uint64_t kLongestLockedCopy = 4;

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

Userfaultfd::Progress AddressSpace::copy(Range to, const std::byte* from,
                                         const std::function<void(uint64_t)>& record) {
  Copy copy{record};
  if (to.pages() <= kLongestLockedCopy) {
    copy.progress = faults().copy(to, from);
    record(copy.progress.pages);
    return copy.progress;
  }
  copies_.push_back(&copy);
  unlock();
  copy.progress = faults().copy(to, from);
  copy.done = true;
  lock();
  if (std::erase(copies_, &copy) > 0) {
    record(copy.progress.pages);
  }
  return copy.progress;
}

std::optional<Userfaultfd::Message> AddressSpace::read() {
  for (const Copy* copy : copies_) {
    for (int tries = 0; !copy->done; ++tries) {
      back_off(tries);
    }
    copy->record(copy->progress.pages);
  }
  copies_.clear();
  const bool forking = fork_is_under_way();
  if (!forking) {
    fork_race_.reset();
  }
  auto message = faults().read();
  if (message && !std::holds_alternative<Fault>(*message)) {
    note_fork_race(*message, forking);
  }
  return message;
}

void AddressSpace::begin_departure(uintptr_t region, std::function<void()> finish) {
  fork_race_.reset();  // Pages have moved, so that fork has failed.
  departures_.emplace_back(region, std::move(finish));
}

void AddressSpace::finish_departure(Range concerning) {
  std::erase_if(departures_, [&](const auto& departure) {
    const bool concerned = concerning.overlaps(region_range(departure.first));
    if (concerned) {
      departure.second();
    }
    return concerned;
  });
}

std::optional<Fault> AddressSpace::next_fault() {
  while (auto message = read()) {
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
  std::vector<uintptr_t> faulted;
  for (int tries = 0; layout_is_changing(); ++tries) {
    if (auto message = read(); !message) {
      back_off(tries);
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

}  // namespace spillway::pager
