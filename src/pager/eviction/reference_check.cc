#include "pager/eviction/reference_check.h"

#include <sys/mman.h>

#include <thread>

#include "pager/process/memory/plain_references.h"

namespace spillway::pager {
namespace {

constexpr Duration kPause = 1ms;
constexpr int kMostWaits = 2000;
constexpr int kMovesPerWait = 16;
constexpr Helper::Patience kPatience = Helper::Patience::kModerate;

bool in_time(const Status& done) {
  return done || done.error().code != ETIMEDOUT;
}

}  // namespace

void ReferenceCheck::run(const std::function<void()>& settle_layout) {
  take_unclaimed();
  for (int moves = 1; undecided(); ++moves) {
    move_back();
    if (undecided()) {
      settle_layout();
    }
    if (undecided() && moves % kMovesPerWait == 0) {
      wait_and_try_again();
    }
  }
}

void ReferenceCheck::take_the_rest() {
  vanished_ |= staged_ - look();
  copy(staged_ - vanished_);
  claimed_ = std::exchange(staged_, {});
  taken_ |= claimed_;
}

bool ReferenceCheck::undecided() const {
  return !staged_.empty() && !is_stranded() && waits_ < kMostWaits && injected_.helper->alive();
}

void ReferenceCheck::wait_and_try_again() {
  ++waits_;
  std::this_thread::sleep_for(kPause);
  drain_page_batches();
  take_unclaimed();
}

void ReferenceCheck::take_unclaimed() {
  const auto take_dropped = [&] {
    const PageSet left = look();
    taken_ |= staged_ - left;
    staged_ &= left;
  };
  if (!give_up_and_copy()) {
    return;
  }
  const bool answered =
      in_time(injected_.helper->advise(std::array{staging_}, MADV_PAGEOUT, kPatience));
  take_dropped();
  if (auto pinned = pin()) {
    take_dropped();
    if (!staged_.empty() && !(answered && mark_as_written(staged_))) {
      stranded_.emplace(*std::move(pinned));
    }
  }
}

// The staging area is read-only for as long as a page can be dropped. Or else mlockall() would fill
// its place with zeros, which then seemed claimed, and went back in its stead.
bool ReferenceCheck::give_up_and_copy() {
  auto pinned = pin();
  const PageSet before = look() & staged_;
  if (pinned && !in_time(injected_.helper->free_lazily(staging_, kPatience))) {
    stranded_.emplace(*std::move(pinned));
    return false;
  }
  copy(staged_);
  vanished_ |= before - look();  // None, unless a kernel should pin less than it reads.
  staged_ -= vanished_;
  return true;
}

// Undoes MADV_FREE for pages that are pinned. False if the helper is held up.
bool ReferenceCheck::mark_as_written(const PageSet& pages) {
  Helper& helper = *injected_.helper;
  return in_time(helper.make_writable(staging_, kPatience)) &&
         in_time(helper.advise(pages.runs(staging_.start), MADV_POPULATE_WRITE, kPatience));
}

bool ReferenceCheck::try_to_resume() {
  if (!injected_.helper->is_held_up() && mark_as_written(claimed_)) {
    stranded_.reset();
  }
  return !is_stranded();
}

void ReferenceCheck::copy(PageSet pages) {
  pages.for_each_run(staging_.start, [&](Range run) {
    const PageSet wanted = PageSet::within(staging_.start, run);
    while (!injected_.read(std::array{run}, buffer_ + (run.start - staging_.start))) {
      if (!injected_.helper->alive() || !(wanted - look()).empty()) {
        vanished_ |= wanted;
        return;
      }
      std::this_thread::sleep_for(kPause);  // The kernel has no memory to do it with.
    }
  });
  staged_ -= vanished_;
}

void ReferenceCheck::move(std::span<const Helper::Move> moves) {
  if (in_time(injected_.helper->move(moves, kPatience))) {
    return;
  }
  if (auto pinned = pin({moves.front().from.start, moves.back().from.end})) {
    stranded_.emplace(*std::move(pinned));
  }
}

void ReferenceCheck::move_back() {
  std::vector<Helper::Move> moves;
  staged_.for_each([&](size_t page) {
    const uint64_t offset = page * kPageSize;
    moves.push_back({Range::of_pages(staging_.start + offset, 1), base_ + offset});
  });
  move(moves);
  staged_ &= look();
  // mlockall() may since have filled the place that a page has left.
  PageSet back;
  injected_.view.scan(region_range(base_), [&](Range run, Residence residence) {
    back |= residence == Residence::kZeroPage ? PageSet() : PageSet::within(base_, run);
  });
  staged_ -= process_.layout_is_changing() ? PageSet() : back;
}

std::optional<RemotePin> ReferenceCheck::pin() const {
  const std::vector<Range> runs = staged_.runs(staging_.start);
  return runs.empty() ? std::nullopt : pin({runs.front().start, runs.back().end});
}

// This and look() fail for a while if the kernel is short of memory, so they keep trying.
std::optional<RemotePin> ReferenceCheck::pin(Range range) const {
  for (; injected_.helper->alive(); std::this_thread::sleep_for(kPause)) {
    if (auto pinned = RemotePin::take(injected_.helper->id(), range)) {
      return *std::move(pinned);
    }
  }
  return std::nullopt;
}

// The pages that staging holds, without the zero page.
PageSet ReferenceCheck::look() const {
  while (true) {
    PageSet pages;
    const bool seen = injected_.view.scan_unmarked(staging_, [&](Range run, Residence residence) {
      pages |= residence == Residence::kZeroPage ? PageSet() : PageSet::within(staging_.start, run);
    });
    if (seen) {
      return pages;
    }
    if (!injected_.helper->alive()) {
      return staged_;
    }
  }
}

}  // namespace spillway::pager
