#pragma once

#include <functional>
#include <list>

#include "donor/slab.h"
#include "donor/stamper.h"

namespace spillway {

// Knows which blocks of the slabs exist only in memory, and copies them to disk when told to.
// A slab stays writable meanwhile: a block that changes under the copy is simply dirty again.
//
// A slab that is rewritten gets pages in holes all over it, and saving their blocks would take
// several times their size. So it is followed page by page, if its disk has the room to gather
// them.
class Saver {
 public:
  // Called when a save has ended. After a failure its blocks are dirty again.
  using Ended = std::function<void(Slab&, const Status&)>;

  // `first_unsaved` is called when Slab::was_unsaved has become true.
  Saver(Clock& clock, uint64_t slab_size, Stamper& stamper, Ended ended,
        std::function<void(Slab&)> first_unsaved);

  // Call it once the bytes are there, and before they are acknowledged.
  void note_write(Slab& slab, std::span<const Extent> extents);
  // A bound on how much that call would raise unsaved_bytes().
  uint64_t most_added_by(const Slab& slab, std::span<const Extent> extents) const;
  // Starts on dirty blocks, about `most` bytes of them. The slab must have none on their way.
  void save(Slab& slab, uint64_t most);
  // Saves no more of it. Call it before the slab's memory is destroyed.
  void forget(Slab& slab);

  // Counts these blocks of a slab that has outlasted a donor as unsaved.
  void distrust(Slab& slab, BlockMask blocks);
  BlockMask blocks_of(std::span<const Extent> extents) const;

  // The slabs with dirty blocks, the longest unwritten first.
  const std::list<Slab*>& queue() const { return queue_; }
  uint64_t unsaved_bytes() const { return unsaved_bytes_; }
  // The part of that which is in its holders' custody, and so counts toward no limit.
  uint64_t unlimited_bytes() const { return unlimited_bytes_; }
  uint64_t limited_bytes() const { return unsaved_bytes_ - unlimited_bytes_; }
  size_t saves_in_flight() const { return saves_in_flight_; }
  uint64_t bytes_ever_saved() const { return bytes_ever_saved_; }

 private:
  void follow_pages(Slab& slab);
  BlockMask blocks_of(Extent extent) const;
  uint64_t gathered_size(uint64_t pages) const;
  void mark(Slab& slab, Extent extent) const;
  void take_block(Slab& slab, unsigned block, std::vector<Extent>& extents) const;
  Extent written_part_of(const Slab& slab, unsigned block) const;
  void set_saving(Slab& slab, uint64_t bytes);
  void recount(Slab& slab);

  Clock& clock_;
  Stamper& stamper_;
  uint64_t grain_;  // What the disk can address.
  uint64_t block_size_;
  Ended ended_;
  std::function<void(Slab&)> first_unsaved_;

  std::list<Slab*> queue_;
  uint64_t unsaved_bytes_ = 0;
  uint64_t unlimited_bytes_ = 0;
  size_t saves_in_flight_ = 0;
  uint64_t bytes_ever_saved_ = 0;
};

}  // namespace spillway
