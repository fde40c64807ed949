#pragma once

#include "pager/eviction/eviction_batch.h"
#include "pager/eviction/victims.h"

namespace spillway::pager {

// Reclaims from one victim region: finds out which pages are there, lets the policy choose among
// them, and gets the chosen ones into a state in which the kernel will move them.
class RegionReclaim {
 public:
  struct Outcome {
    size_t evicted = 0;
    bool some_were_shared = false;
    PageSet locked;  // Evicted just as they had to stay. The caller must fetch them back.
    // No thread may exit until it has, and the mutexes that are held too.
    std::vector<Tracer::PtraceStop> stops;
  };

  RegionReclaim(const PageOutPath& path, const Victim& victim, const InjectedContext& injected,
                const Lane& lane);

  Outcome run();

 private:
  bool look();
  void look_at_mappings();
  PageSet choose();
  bool stop_threads();
  bool stop_sharers();
  void keep_what_cannot_be_restored();
  PageSet evict(const PageSet& pages);
  PageSet evict_with_each_key(const PageSet& pages, EvictionBatch::Grain grain);
  void restore(const Mapping& mapping) const;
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
  PageSet locked_;
  PageSet discard_pending_;
  PageSet executable_;  // In the mappings below.
  // They are writable too. The rare one with PROT_WRITE alone is treated in the same way.
  std::vector<Mapping> executable_mappings_;
  std::optional<std::vector<int>> protection_keys_;
  std::optional<Tracer::PtraceStop> stop_;
  std::map<pid_t, Tracer::PtraceStop> sharer_stops_;
  std::vector<Tracer::PtraceStop> exit_stops_;
};

}  // namespace spillway::pager
