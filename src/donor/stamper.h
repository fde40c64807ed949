#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "donor/slab.h"

namespace spillway {

// Keeps each slab's DiskProof true, so that the next donor can tell the disk that was last written
// from an old copy of it. Soon after a slab has been saved, its place gets a new stamp. Until then
// its record names the blocks that the old stamp says nothing of. See docs/disk-format.md.
class Stamper {
 public:
  // Called when a stamp has been written, or has failed.
  using Ended = std::function<void(Slab&, const Status&)>;

  Stamper(Clock& clock, std::function<void(Slab&)> write_record, Ended ended);

  // Call it before a write to these blocks is acknowledged or saved.
  void note_change(Slab& slab, BlockMask blocks);
  // Call it when a save has been started, or has ended.
  void note_save(Slab& slab);
  // Stamps it now. It must have a disk, and none of the Saver's saves on their way.
  void stamp(Slab& slab);
  // A stamp that the slab's place does not have.
  DiskStamp new_stamp(const Slab& slab) const;
  // Call it before the slab is destroyed.
  void forget(Slab& slab);

  // Sets this donor's stamps apart from those of others that have started from the same one.
  void set_author(uint64_t author) { author_ = author | 1; }
  // From now on no stamp waits for its turn.
  void hurry();
  bool is_idle() const { return queue_.empty() && under_way_ == 0; }

 private:
  void start_what_is_due();
  void end(Slab& slab, const Status& stamped);

  Clock& clock_;
  std::function<void(Slab&)> write_record_;
  Ended ended_;
  uint64_t author_ = 1;      // Zero is for stamps that prove nothing.
  std::deque<Slab*> queue_;  // By Slab::stamp_due_at.
  size_t under_way_ = 0;
  bool is_hurried_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
