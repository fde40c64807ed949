#pragma once

#include <map>

#include "base/bytes.h"
#include "pager/eviction/evicted_pages.h"
#include "pager/eviction/helper_tracer.h"
#include "pager/eviction/reference_check.h"

namespace spillway::pager {

// What one evicting thread has to itself.
struct Lane {
  size_t number;  // Of the staging area that it uses in every process.
  // Has a new thread take this one's place and number, since it must wait for a helper.
  std::function<void()> step_aside;
  bool has_stepped_aside = false;
  Buffer buffer{kRegionBytes};
};

// Evicts some pages of one region. The helper moves them into its staging area, which no thread of
// the program can reach, and only then are they read, compared and paged out. A page that the
// kernel will not move stays where it is.
//
// The pages count as out, each in a new slot, from the moment that they have moved. So all the rest
// needs no lock, and the layout may change meanwhile.
class EvictionBatch {
 public:
  enum class Grain : uint8_t {
    kRuns,  // Fast, but a page that cannot move holds back the rest of its run.
    kSinglePages
  };

  EvictionBatch(const PageOutPath& path, PagedSpace& space, const InjectedContext& injected,
                uintptr_t base, const Lane& lane, int protection_key)
      : path_(path),
        space_(space),
        injected_(injected),
        base_(base),
        lane_(lane.number),
        protection_key_(protection_key),
        step_aside_(lane.step_aside),
        staging_(injected.helper->staging(lane.number)),
        buffer_(lane.buffer.data()) {}

  // Evicts what it can of `pages`, and returns those. Takes the locks that it needs. Call it once.
  PageSet run(const PageSet& pages, Grain grain);
  // Whether mlockall() came just as the pages were moving, so that they must be fetched back.
  bool took_locked_pages() const { return took_locked_pages_; }
  // Those that became ExitPages just as they were moving. If there are any, the process has been
  // stopped, and must stay so until they have been fetched back.
  const PageSet& taken_exit_pages() const { return taken_exit_pages_; }
  std::vector<Tracer::PtraceStop> take_stops() { return std::move(stops_); }

 private:
  // The first step: the pages leave the program's reach, and the page map records that.
  // False if the staging area is not this batch's to use.
  bool move_to_staging(const PageSet& pages, Grain grain);
  bool needs_reference_check() const;
  PageSet exit_pages() const;
  bool open_staging();
  bool try_beside_faults(const PageSet& pages, Grain grain);
  void move_exclusively(const PageSet& pages, Grain grain);
  std::vector<Range> safe_to_move(const Region& region, const PageSet& pages) const;
  void move(std::span<const Range> runs, Grain grain);
  void refuse_late_moves();
  bool look_at_staging();
  void find_moved_pages();
  void end_move();
  void check_references(const std::function<void()>& settle_layout);
  void record(Region& region);
  void put_back_claimed_pages();
  void wait_for_helper(std::unique_lock<Helper>& reservation);
  std::unique_ptr<DebuggerPause> break_deadlock();
  std::map<Slot, uintptr_t> staging_places(const PageSet& pages) const;

  // The second step: they are sorted into zeros, unchanged pages, and those to be paged out.
  void read_staging();
  bool read(const PageSet& pages, std::byte* into) const;
  void publish();
  void page_out();

  const PageOutPath path_;
  PagedSpace& space_;
  const InjectedContext& injected_;
  const uintptr_t base_;
  const size_t lane_;
  const int protection_key_;  // Only pages that have it will move.
  const std::function<void()>& step_aside_;
  const Range staging_;
  std::byte* const buffer_;

  bool registered_ = false;  // Whether the staging area is registered.
  PageSet asked_;            // Those that the helper was told to move. None of them was out.
  PageSet moved_;
  PageSet to_put_back_;
  bool took_locked_pages_ = false;
  PageSet taken_exit_pages_;
  std::vector<Tracer::PtraceStop> stops_;
  std::optional<ReferenceCheck> reference_check_;  // Only where plain references are possible.
  EvictedPages evicted_{path_, base_, buffer_};
};

}  // namespace spillway::pager
