#pragma once

#include <list>
#include <memory>
#include <vector>

#include "donor/read_turns.h"
#include "donor/slab.h"

namespace spillway {

// The reads of parked slabs. Only a few are with the disk at a time: after a reclaim hundreds of
// volumes read at once, and must neither take back the memory as buffers nor hold up the parking.
class ParkedReads {
 public:
  // Called once, later, even if the slab is destroyed first.
  using Done = std::function<void(Outcome, Bytes)>;

  explicit ParkedReads(Clock& clock);

  // An urgent read goes before most others that are waiting.
  void read(const void* asker, Slab& slab, std::vector<Extent> extents, bool urgent, Done done);
  // Meanwhile they go one at a time, and leave the disk to the parking.
  void set_yielding(bool yielding);
  // Drops the asker's reads that have not started, and never calls their `done`.
  void abandon(const void* asker);
  // Call it before the slab is destroyed.
  void forget(const Slab& slab);

 private:
  struct Read {
    const void* asker;
    Slab* slab;
    std::vector<Extent> extents;
    Done done;
  };

  std::list<Read>* next_queue();
  void advance();

  std::list<Read> urgent_;
  std::list<Read> waiting_;
  ReadTurns turns_;
  std::list<Read> started_;
  std::list<Read> orphans_;
  bool yielding_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
