#pragma once

#include "pager/eviction/eviction_batch.h"
#include "pager/eviction/victims.h"
#include "pager/shared/file_region.h"
#include "pager/shared/sharers.h"

namespace spillway::pager {

// Reclaims from one region of a shared object, by punching its pages out of the object's file.
//
// The pages are read only after that, through references that were taken before, so no store can be
// lost. But the kernel punches out a page even while a device is writing to it. So the pages are
// first write-protected in every process, which keeps new I/O from beginning, and then checked for
// I/O that has begun. A thread that writes to one meanwhile is let through, and that page stays.
// Pages that have been read-only since their last eviction need neither step.
class SharedReclaim {
 public:
  SharedReclaim(const PageOutPath& path, const SpaceRegistry& spaces, const SharedObjects& objects,
                const Victim& victim, const Lane& lane);

  // Returns how many pages it has evicted. Takes the locks that it needs. Call it once.
  size_t run();

 private:
  using Age = ExitPages::Age;

  Status evict();
  void choose(FileRegion& file);
  PageSet pages_needed_at_exit(Age age) const;
  PageSet pages_needed_by(PagedSpace& space, const MemoryView& view, Age age) const;
  PageSet pages_of(std::span<const uintptr_t> words, std::span<const SharedMapping> mappings) const;
  PageSet within_reach_of_growth(std::span<const SharedMapping> mappings) const;
  bool protect_in(PagedSpace& space, const MemoryView& view);
  void unprotect(const PageSet& pages) const;
  void commit(FileRegion& file, const PageSet& held);
  void publish(bool readable);

  const PageOutPath path_;
  const SpaceRegistry& spaces_;
  const SharedObjects& objects_;
  const SharedObjects::Pointer owner_;
  SharedObject& object_;
  const SharedObject::Detector detector_;
  const uintptr_t base_;
  Region& region_;
  const bool sample_;
  std::byte* const buffer_;

  PageSet chosen_;
  PageSet writable_;  // Those of them that were not read-only.
  PageSet staying_;   // Those that are protected, but must stay after all.
  bool some_process_pins_ = false;
  std::vector<Tracer::PtraceStop> stops_;  // Until the pages of held mutexes are known writable.
  PageSet left_behind_;  // Those that are not likely to go at the next attempt either.
  PageSet punched_;
  EvictedPages evicted_{path_, base_, buffer_};
};

}  // namespace spillway::pager
