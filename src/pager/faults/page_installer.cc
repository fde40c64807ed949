#include "pager/faults/page_installer.h"

#include <thread>

#include "pager/faults/admission.h"
#include "pager/faults/lost_page.h"
#include "pager/shared/shared_transfer.h"
#include "pager/spaces/marker_audit.h"
#include "pager/spaces/stray_mappings.h"

namespace spillway::pager {
namespace {

using Stage = LastFaults::Stage;

constexpr Duration kStopPatience = 2s;
// No fault can be read during a copy, which takes about a microsecond a page.
constexpr size_t kLongestCopy = 32;
constexpr int kWrongMarkers = EILSEQ;

// Never written, so all of it is the kernel's one page of zeros.
alignas(kPageSize) std::array<std::byte, kMaxBatchPages * kPageSize> zeros;

// A page's place in the transfer's order.
size_t rank_of(const Transfer& transfer, size_t page) {
  return (transfer.pages & PageSet::within(0, Range::of_pages(0, page))).size();
}

// While the pages were on their way, the program may have unmapped, moved or discarded them.
PageSet still_wanted(const Transfer& transfer, const Region& region) {
  PageSet wanted;
  size_t rank = 0;
  transfer.pages.for_each([&](size_t page) {
    if (region.source(page) == transfer.slots[rank++]) {
      wanted.add(page);
    }
  });
  return wanted & region.arriving();
}

// Needs the LayoutLock.
bool demand_is_still_wanted(const Transfer& transfer) {
  Region* region = map_of(transfer).find(transfer.base);
  if (region == nullptr) {
    return false;
  }
  const std::lock_guard lock(*region);
  return still_wanted(transfer, *region).has(demanded_page(transfer));
}

bool poison_if_still_wanted(const Transfer& transfer) {
  const std::lock_guard lock(transfer.space->layout_lock());
  return demand_is_still_wanted(transfer) && poison_demanded_page(transfer);
}

// Whether the page table has this run of private pages as the map does. Returns an error if not.
int check_markers(const Transfer& transfer, Range run) {
  using State = Userfaultfd::State;
  ProcessHandle& process = transfer.space->process();
  if (!(transfer.zeros() ? has_markers(process, run) : lacks_markers(process, run))) {
    return 0;
  }
  switch (process.uffd().state_of(run)) {
    case State::kChanging:
      return EAGAIN;
    case State::kGone:
      return ESRCH;
    case State::kUnregistered:
      return transfer.zeros() ? 0 : kWrongMarkers;
    default:
      return kWrongMarkers;
  }
}

}  // namespace

PageInstaller::PageInstaller(const PageInPath& path)
    : path_(path), reader_(path.backing), buffer_(kMaxBatchPages * kPageSize) {}

bool PageInstaller::install(const Transfer& transfer, Duration patience_for_room,
                            const Meanwhile& meanwhile) {
  const Admission admission = find_room(path_, transfer, patience_for_room);
  const bool admitted = admission != Admission::kRefused;
  path_.last_faults.note(transfer.demand, admitted ? Stage::kFetching : Stage::kNoRoom);
  const PageSet fetched = admitted ? fetch(transfer, meanwhile) : PageSet();
  if (admitted) {
    path_.last_faults.note(transfer.demand, Stage::kFetched);
  }
  if (admission == Admission::kGrantedToEndTheCall) {
    fail_call_and_copy_in(transfer, fetched);
  }
  end(transfer, fetched, admitted);
  return admitted;
}

void PageInstaller::install_together(std::span<const Transfer> transfers) {
  std::array<Slot, kMaxBatchPages> slots;
  size_t count = 0;
  for (const Transfer& transfer : transfers) {
    CHECK(!transfer.zeros() && count + transfer.pages.size() <= slots.size());
    std::copy_n(transfer.slots.begin(), transfer.pages.size(), slots.begin() + count);
    count += transfer.pages.size();
  }
  const bool admitted = path_.budget.take(count, MemoryBudget::Priority::kFault, 0s);
  const PageMask lost =
      admitted ? reader_.read(std::span(slots).first(count), buffer_.data(), Urgency::kDemand) : 0;
  for (const Transfer& transfer : transfers) {
    end(transfer, admitted ? note_fetched(transfer, lost >> first_) : PageSet(), admitted);
    first_ += transfer.pages.size();
  }
  first_ = 0;
}

void PageInstaller::end(const Transfer& transfer, const PageSet& fetched, bool admitted) {
  copy_in(transfer, fetched);
  if (admitted && transfer.demand && !fetched.has(demanded_page(transfer))) {
    report_lost(transfer);
  }
  {
    const std::shared_lock layout(transfer.space->layout_lock());
    if (Region* region = map_of(transfer).find(transfer.base)) {
      const std::lock_guard lock(*region);
      if (!(region->arriving() & transfer.pages).empty()) {
        region->unclaim(still_wanted(transfer, *region));
      }
    }
  }
  if (admitted) {
    path_.budget.settle(transfer.pages.size());
  }
  path_.backing.slots().release(std::span(transfer.slots).first(transfer.pages.size()));
}

void PageInstaller::wake(const Transfer& transfer) {
  Range all = Range::of_pages(address_of(transfer, transfer.pages.next(0)), 0);
  transfer.pages.for_each_run(address_of(transfer, 0), [&](Range run) { all.end = run.end; });
  transfer.space->process().uffd().wake(all);
  if (transfer.shared) {
    transfer.shared->object->wake_waiters(transfer.base, transfer.pages);
  }
}

// A poisoned page fails the call. The program never meets it: it is stopped until a copy has taken
// the poison's place.
void PageInstaller::fail_call_and_copy_in(const Transfer& transfer, const PageSet& pages) {
  PagedSpace& space = *transfer.space;
  const uintptr_t page = transfer.demand->page;
  if (!pages.has(demanded_page(transfer)) || !space.process().find_pid()) {
    return;
  }
  const Tracer::PtraceStop stop = space.process().stop_threads();
  const auto sharers = stop.wait_until_begun() ? space.process().stop_sharers() : std::nullopt;
  if (!sharers || !poison_if_still_wanted(transfer)) {
    return;
  }
  space.process().uffd().wake(Range::of_pages(page, 1));
  stop.wait_until_quiet(kStopPatience);
  while (true) {  // The kernel may have no memory just now.
    copy_in(transfer, pages);
    if (const std::shared_lock layout(space.layout_lock());
        !demand_is_still_wanted(transfer) || space.process().gone()) {
      return;
    }
    std::this_thread::sleep_for(1ms);
  }
}

// Returns the pages that are not lost.
PageSet PageInstaller::fetch(const Transfer& transfer, const Meanwhile& meanwhile) {
  if (transfer.zeros()) {
    return transfer.pages;
  }
  const size_t count = transfer.pages.size();
  return note_fetched(
      transfer, reader_.read(std::span(transfer.slots).first(count), buffer_.data(),
                             transfer.demand ? Urgency::kDemand : Urgency::kReadAhead, meanwhile));
}

PageSet PageInstaller::note_fetched(const Transfer& transfer, PageMask lost) {
  PageSet fetched;
  size_t rank = 0;
  transfer.pages.for_each([&](size_t page) {
    if ((lost >> rank & 1) == 0) {
      fetched.add(page);
    }
    ++rank;
  });
  path_.counters.paged_in += fetched.size();
  return fetched;
}

void PageInstaller::copy_in(const Transfer& transfer, PageSet pages) {
  PagedSpace& space = *transfer.space;
  size_t longest = kLongestCopy;
  has_audited_ = false;
  while (!pages.empty()) {
    int error = 0;
    {
      LayoutLock::Ioctl ioctl(space.layout_lock(), LayoutLock::kCopy);
      error = copy_run(transfer, pages, longest, &ioctl);
    }
    if (error == EAGAIN) {
      // It keeps the lock, since a thread may begin its next change as soon as it is let go.
      const std::lock_guard lock(space.layout_lock());
      while (error == EAGAIN) {
        space.reader().settle_layout();
        error = copy_run(transfer, pages, longest, nullptr);
      }
    }
    if (error == ENOENT && longest > 1) {
      longest /= 2;  // One call cannot span two mappings.
    } else if (error == EEXIST || error == ENOENT) {
      pages.remove(pages.next(0));
    } else if (error == kWrongMarkers) {
      const std::lock_guard lock(space.layout_lock());
      space.layout().audit();
      has_audited_ = true;
    } else if (error == kStrayMapping || (error == EINVAL && !transfer.shared)) {
      // One of hugetlb passes for anonymous memory, until it refuses small pages.
      unregister_if_stray(space, address_of(transfer, pages.next(0)));
      return;
    } else if (error != 0) {
      path_.last_faults.note(transfer.demand, Stage::kRefused, error);
      return;  // The memory is gone, or the kernel has none to give just now.
    }
  }
}

// Copies in the first run of `pages`, and removes from those what it has copied or is no longer
// wanted. Returns the kernel's error. Without `ioctl`, the lock must be held exclusively.
int PageInstaller::copy_run(const Transfer& transfer, PageSet& pages, size_t longest,
                            LayoutLock::Ioctl* ioctl) {
  Region* region = map_of(transfer).find(transfer.base);
  if (region == nullptr) {
    pages = {};
    return 0;
  }
  const auto no_removal = transfer.shared ? std::shared_lock(path_.shared.event_lock)
                                          : std::shared_lock<std::shared_mutex>();
  std::unique_lock lock(*region);
  if (transfer.shared && !transfer.shared->object->forget_removed(transfer.base, *region)) {
    return ENOMEM;
  }
  if ((pages &= still_wanted(transfer, *region)).empty()) {
    return 0;
  }
  ++region->copies_in_flight;
  const bool all_marked = (region->unmarked() & pages).empty();
  lock.unlock();

  const size_t first = pages.next(0);
  const Range run =
      Range::of_pages(address_of(transfer, first), std::min((~pages).next(first) - first, longest));
  const size_t offset = (first_ + rank_of(transfer, first)) * kPageSize;
  const int objection =
      transfer.shared || has_audited_ || !all_marked ? 0 : check_markers(transfer, run);
  const auto [copied, error] =
      objection != 0 ? Userfaultfd::Progress{.error = objection}
                     : copy_pages(path_.shared, transfer, run,
                                  transfer.zeros() ? zeros.data() : buffer_.data() + offset);
  if (ioctl != nullptr) {
    ioctl->done();
  }

  const PageSet arrived = PageSet::within(0, Range::of_pages(first * kPageSize, copied));
  pages -= arrived;
  lock.lock();
  --region->copies_in_flight;
  if (copied > 0) {
    note_arrival(transfer, *region, arrived);
  } else if (error == EEXIST) {
    region->note_mapped(PageSet::only(first));
    if (!transfer.shared && region->copies_in_flight == 0) {
      region->note_arrived(PageSet::only(first) & region->out(), false);  // See ProbedPageTable.
    }
  }
  return error;
}

void PageInstaller::note_arrival(const Transfer& transfer, Region& region, const PageSet& pages) {
  const Instant now = monotonic_now();
  region.note_arrived(pages, !transfer.for_writing && region.heat.rewrites.worth_keeping_slots());
  if (transfer.zeros()) {
    region.heat.note_refilled();
    path_.counters.zero_filled += pages.size();
  } else {
    region.heat.note_arrived(pages.size(), region.out(), now);
    if (!transfer.shared) {
      path_.trace.note(Trace::Kind::kPagedIn, transfer.space->process().short_name(), transfer.base,
                       pages);
    }
  }
  std::erase_if(region.waiters, [&](const Region::Waiter& waiter) {
    if (pages.has(waiter.page)) {
      path_.counters.record_wait(now - waiter.since);
      path_.backing.note_wait(now - waiter.since);
    }
    return pages.has(waiter.page);
  });
}

// The page stays on the map as out, so that a forked child that wants it fails in the same way.
void PageInstaller::report_lost(const Transfer& transfer) {
  ProcessHandle& process = transfer.space->process();
  const Slot slot = transfer.slots[rank_of(transfer, demanded_page(transfer))];
  // An exit or an exec takes the staging area along, with the pages that were being evicted.
  if (path_.backing.slots().is_lost(slot) && process.is_being_torn_down()) {
    poison_if_still_wanted(transfer);
  } else {
    poison_lost_page(path_.counters, process, transfer.demand->page,
                     [&] { return poison_if_still_wanted(transfer); });
  }
}

}  // namespace spillway::pager
