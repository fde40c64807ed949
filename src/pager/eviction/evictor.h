#pragma once

#include <future>
#include <list>
#include <mutex>
#include <shared_mutex>

#include "pager/accounting/eviction_feedback.h"
#include "pager/eviction/last_surveys.h"
#include "pager/eviction/paused_debuggers.h"
#include "pager/eviction/region_reclaim.h"
#include "pager/eviction/unpageable_memory.h"
#include "pager/faults/page_in_path.h"

namespace spillway::pager {

// The threads that keep the MemoryBudget's reserve free, so that no fault has to wait for a page to
// leave.
class Evictor {
 public:
  Evictor(SpaceRegistry& spaces, const PageOutPath& page_out, const PageInPath& page_in,
          EvictionFeedback& feedback, size_t threads);
  ~Evictor();

  // Nothing is evicted while the returned lock is held. It comes back unlocked if the evictor
  // stayed busy for longer than `patience`.
  std::unique_lock<std::shared_timed_mutex> pause(Duration patience);
  // Nothing is evicted ever again.
  void retire() { closed_ = true; }

 private:
  void start(size_t number);
  bool wait_for_work(bool first);
  void work(const Lane& lane);
  void report_starvation(bool starved);
  bool reclaim(const std::optional<Victim>& victim, const Lane& lane);
  RegionReclaim::Outcome reclaim_private(const Victim& victim, const Lane& lane);
  void survey_once_more(const SpaceRegistry::Pointer& space);

  const SpaceRegistry& spaces_;
  const PageOutPath page_out_;
  const PageInPath page_in_;
  Victims victims_;
  std::timed_mutex thorough_;  // Unsharing takes memory before it frees any, so one at a time.
  std::shared_timed_mutex reclaiming_;
  std::atomic<Instant> progress_at_{};
  std::atomic<bool> pause_wanted_ = false;
  bool reserve_is_lent_ = false;    // To a debugger. Only for the first thread,
  Instant reserve_lasted_until_{};  // as are these three.
  PausedDebuggers debuggers_;
  UnpageableMemory unpageable_{page_out_.budget, spaces_};
  std::atomic<bool> closed_ = false;
  std::atomic<int> aside_ = 0;  // How many threads have stepped aside, and still wait.
  std::mutex threads_mutex_;
  std::list<std::future<void>> threads_;
  LastSurveys last_surveys_;  // Its thread uses the rest.
};

}  // namespace spillway::pager
