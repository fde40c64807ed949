#pragma once

#include "base/clock.h"
#include "policy/eviction/region_sample.h"

namespace spillway::policy {

// When each chunk of one region was used, as far as its accessed bits tell, and when those are
// worth clearing again.
//
// Reading the bits costs the program nothing, but setting one again costs it as much as reading the
// whole page. So the bits of small pages are cleared soon after they arrive, and then ever more
// seldom. A huge page has one bit, which can be cleared often.
class RegionHistory {
 public:
  explicit RegionHistory(Instant now);

  void observe(const RegionSample& sample, Instant now);
  void note_cleared(Instant now);
  // Shared memory leaves no entry behind, so its page table alone would call it freed.
  void note_paged_out(ChunkSet chunks) { paged_out_ |= chunks; }

  // `haste` divides the waits.
  bool is_due_for_clearing(Instant now, int haste) const;
  ChunkSet idle_chunks() const { return present_ & ~accessed_; }

  // How much longer an idle chunk is likely to stay unused. One that has been used at an interval
  // is expected at the end of that, so in a loop the latest to be used is the best to go. Any
  // other is expected to stay idle for twice as long as it has been.
  Duration likely_rest(unsigned chunk, Instant now) const;

 private:
  // Differences stay right when this wraps round, after 49 days.
  using Milliseconds = std::chrono::duration<uint32_t, std::milli>;

  static Milliseconds stamp(Instant time);
  void begin_uses(ChunkSet chunks, Instant now);
  void end_uses(ChunkSet chunks, Instant now);

  std::array<Milliseconds, kRegionChunks> used_at_{};
  std::array<Milliseconds, kRegionChunks> interval_{};  // Between its last two uses, or zero.
  ChunkSet known_ = 0;
  ChunkSet present_ = 0;
  ChunkSet accessed_ = 0;
  ChunkSet swapped_ = 0;
  ChunkSet paged_out_ = 0;
  unsigned accessed_pages_ = 0;
  bool is_huge_ = false;
  bool is_partly_freed_ = false;  // Since it was a huge page, and not cleared since.
  Instant cleared_at_;
  Instant grew_at_;
  Duration wait_;  // From one clearing to the next.
};

}  // namespace spillway::policy
