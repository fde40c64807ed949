#pragma once

#include "pager/eviction/eviction_batch.h"
#include "pager/eviction/victims.h"

namespace spillway::pager {

// One visit to a victim: finds out what is there, lets the policy choose, and gets the chosen pages
// into a state in which the kernel will move them.
class RegionReclaim {
 public:
  struct Outcome {
    size_t evicted = 0;
    bool some_were_shared = false;
  };

  RegionReclaim(const PageOutPath& path, const Victim& victim, const InjectedContext& injected,
                const Lane& lane);

  Outcome run();

 private:
  bool look();
  void look_at_mappings();
  PageSet choose();
  bool stop_threads();
  PageSet evict(const PageSet& pages);
  void remember(const PageSet& left_behind);

  const PageOutPath path_;
  PagedSpace& space_;
  const InjectedContext& injected_;
  const uintptr_t base_;
  const bool thorough_;
  const bool sample_;
  const Lane& lane_;

  PageSet mapped_;
  PageSet resident_;  // The same without the zero page.
  PageSet kept_;      // Never to be evicted.
  PageSet shared_;    // With another process, since a fork.
  PageSet discard_pending_;
  PageSet guarded_;  // In mappings that are not plainly readable and writable: these ones.
  std::vector<Mapping> guarded_mappings_;
  std::optional<Tracer::PtraceStop> stop_;
};

}  // namespace spillway::pager
