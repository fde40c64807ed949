#include "pager/faults/page_installer.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "pager/faults/admission.h"

namespace spillway::pager {
namespace {

using Stage = LastFaults::Stage;

constexpr Duration kStopPatience = 2s;
constexpr int kMostTries = 30'000;  // Longer than the warden takes to lend memory.

// Never written, so all of it is the kernel's one page of zeros.
alignas(kPageSize) std::array<std::byte, kMaxBatchPages * kPageSize> zeros;

// A page's place in the transfer's order.
size_t rank_of(const Transfer& transfer, size_t page) {
  return (transfer.pages & PageSet::within(0, Range::of_pages(0, page))).size();
}

// While the pages were on their way, the program may have unmapped, moved or discarded them.
PageSet still_wanted(const Transfer& transfer) {
  PageSet wanted;
  if (const Region* region = transfer.space->map().find(transfer.base)) {
    size_t rank = 0;
    transfer.pages.for_each([&](size_t page) {
      if (region->source(page) == transfer.slots[rank++] && region->arriving.has(page)) {
        wanted.add(page);
      }
    });
  }
  return wanted;
}

}  // namespace

PageInstaller::PageInstaller(Services& services)
    : services_(services), reader_(services.backing), buffer_(kMaxBatchPages * kPageSize) {}

bool PageInstaller::install(const Transfer& transfer, Duration patience_for_room,
                            const Meanwhile& meanwhile) {
  const Admission admission = find_room(services_, transfer, patience_for_room);
  const bool admitted = admission != Admission::kRefused;
  services_.last_faults.note(transfer.demand, admitted ? Stage::kFetching : Stage::kNoRoom);
  const PageSet fetched = admitted ? fetch(transfer, meanwhile) : PageSet();
  if (admitted) {
    services_.last_faults.note(transfer.demand, Stage::kFetched);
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
  const bool admitted = services_.room.take(count, 0s);
  const PageMask lost =
      admitted ? reader_.read(std::span(slots).first(count), buffer_.data(), Urgency::kDemand) : 0;
  for (const Transfer& transfer : transfers) {
    end(transfer, admitted ? take_delivery(transfer, lost >> first_) : PageSet(), admitted);
    first_ += transfer.pages.size();
  }
  first_ = 0;
}

void PageInstaller::end(const Transfer& transfer, const PageSet& fetched, bool admitted) {
  {
    const std::lock_guard lock(*transfer.space);
    copy_in(transfer, fetched);
    if (admitted && transfer.demand && !fetched.has(index_in_region(transfer.demand->page))) {
      report_lost(transfer);
    }
    if (const PageSet left = still_wanted(transfer); !left.empty()) {
      transfer.space->map().find(transfer.base)->arriving -= left;
    }
  }
  if (admitted) {
    services_.room.settle(transfer.pages.size());
  }
  services_.backing.slots().release(std::span(transfer.slots).first(transfer.pages.size()));
}

void PageInstaller::wake(const Transfer& transfer) {
  Range all = Range::of_pages(transfer.base + transfer.pages.next(0) * kPageSize, 0);
  transfer.pages.for_each_run(transfer.base, [&](Range run) { all.end = run.end; });
  transfer.space->faults().wake(all);
}

// A poisoned page fails the call. The program never meets it: it is held until a copy has taken the
// poison's place.
void PageInstaller::fail_call_and_copy_in(const Transfer& transfer, const PageSet& pages) {
  AddressSpace& space = *transfer.space;
  const uintptr_t page = transfer.demand->page;
  if (!pages.has(index_in_region(page)) || !services_.spaces.find_process_of(space)) {
    return;
  }
  const Tracer::Hold hold = space.hold_still();
  const auto wanted = [&] { return still_wanted(transfer).has(index_in_region(page)); };
  if (!hold.wait_until_begun()) {
    return;
  }
  std::unique_lock lock(space);
  if (!wanted() || space.faults().poison(page).pages == 0) {
    return;
  }
  lock.unlock();
  space.faults().wake(Range::of_pages(page, 1));
  hold.wait_until_quiet(kStopPatience);
  for (int tries = 0; tries < kMostTries; ++tries) {  // The kernel may have no memory just now.
    lock.lock();
    copy_in(transfer, pages);
    if (!wanted() || space.gone()) {
      return;
    }
    lock.unlock();
    std::this_thread::sleep_for(1ms);
  }
  spdlog::error("page {:#x} of process {} found no room, so it raises SIGBUS", page,
                space.process());
}

// Returns the pages that it got.
PageSet PageInstaller::fetch(const Transfer& transfer, const Meanwhile& meanwhile) {
  if (transfer.zeros()) {
    return transfer.pages;
  }
  const size_t count = transfer.pages.size();
  return take_delivery(
      transfer, reader_.read(std::span(transfer.slots).first(count), buffer_.data(),
                             transfer.demand ? Urgency::kDemand : Urgency::kReadAhead, meanwhile));
}

PageSet PageInstaller::take_delivery(const Transfer& transfer, PageMask lost) {
  PageSet fetched;
  size_t rank = 0;
  transfer.pages.for_each([&](size_t page) {
    if ((lost >> rank & 1) == 0) {
      fetched.add(page);
      fingerprints_[rank] = fingerprint_of(buffer_.data() + (first_ + rank) * kPageSize);
    }
    ++rank;
  });
  services_.tally.paged_in += fetched.size();
  return fetched;
}

void PageInstaller::copy_in(const Transfer& transfer, PageSet pages) {
  AddressSpace& space = *transfer.space;
  size_t longest = kMaxBatchPages;
  while (!pages.empty()) {
    if (!transfer.demand) {
      space.give_way(AddressSpace::Operation::kCopy);
    }
    if ((pages &= still_wanted(transfer)).empty()) {
      return;
    }
    const size_t first = pages.next(0);
    const size_t length = std::min((~pages).next(first) - first, longest);
    const uintptr_t start = transfer.base + first * kPageSize;
    const auto [copied, error] = copy_run(transfer, Range::of_pages(start, length));
    pages -= PageSet::within(transfer.base, Range::of_pages(start, copied));
    if (error == EAGAIN) {
      space.settle_layout();
    } else if (error == ENOENT && length > 1) {
      longest = length / 2;  // One call cannot span two mappings.
    } else if (error == EEXIST || error == ENOENT) {
      if (Region* region = space.map().find(start); region != nullptr && error == EEXIST) {
        region->resident.add(first);
      }
      pages.remove(first);
    } else if (copied == 0) {
      services_.last_faults.note(transfer.demand, Stage::kRefused, error);
      return;  // The memory is gone, or the kernel has none to give just now.
    }
  }
}

Userfaultfd::Progress PageInstaller::copy_run(const Transfer& transfer, Range run) {
  const size_t offset = (first_ + rank_of(transfer, index_in_region(run.start))) * kPageSize;
  const std::byte* data = transfer.zeros() ? zeros.data() : buffer_.data() + offset;
  Userfaultfd::Progress progress;
  const auto copy = [&] { progress = transfer.space->faults().copy(run, data); };
  const auto record = [&] {
    note_arrival(transfer,
                 PageSet::within(transfer.base, Range::of_pages(run.start, progress.pages)));
  };
  AddressSpace::Operation operation{AddressSpace::Operation::kCopy, transfer.base,
                                    std::ref(record)};
  transfer.space->run(operation, std::ref(copy));
  return progress;
}

void PageInstaller::note_arrival(const Transfer& transfer, const PageSet& pages) {
  if (pages.empty()) {
    return;
  }
  PageMap& map = transfer.space->map();
  Region& region = *map.find(transfer.base);
  const Instant now = monotonic_now();
  region.arriving -= pages;
  region.doomed -= pages;
  region.resident |= pages;
  region.out -= pages;
  if (!transfer.zeros()) {
    region.heat.note_arrived(pages.size(), region.out, now);
    services_.trace.note(Trace::Kind::kPagedIn, transfer.space->short_name(), transfer.base, pages);
  }
  if (!transfer.zeros() && transfer.pages.size() == kMaxBatchPages) {
    map.make_way_for_slots_of(region);
  }
  size_t rank = rank_of(transfer, pages.next(0));
  PageSet not_kept;
  pages.for_each([&](size_t page) {
    if (transfer.zeros() || !map.keep_slot(region, page, fingerprints_[rank++])) {
      not_kept.add(page);
    }
  });
  if (!not_kept.empty()) {
    map.drop_slots(region, not_kept);
  }
  services_.tally.zero_filled += transfer.zeros() ? pages.size() : 0;

  std::erase_if(transfer.space->waiters, [&](const AddressSpace::Waiter& waiter) {
    const uintptr_t page = waiter.fault.page;
    const bool served = region_of(page) == transfer.base && pages.has(index_in_region(page));
    if (served) {
      services_.tally.record_wait(now - waiter.since);
      services_.backing.note_wait(now - waiter.since);
    }
    return served;
  });
}

// The page stays on the map as out, so that a forked child that wants it fails in the same way.
void PageInstaller::report_lost(const Transfer& transfer) {
  AddressSpace& space = *transfer.space;
  const uintptr_t page = transfer.demand->page;
  if (still_wanted(transfer).has(index_in_region(page)) && space.faults().poison(page).pages > 0) {
    if (space.is_being_torn_down()) {
      return;  // It took with it some pages that were on their way out.
    }
    ++services_.tally.lost;
    spdlog::error("page {:#x} of process {} is lost: no copy of it is left, so it raises SIGBUS",
                  page, space.process());
  }
}

}  // namespace spillway::pager
