#pragma once

#include <list>
#include <memory>

#include "donor/slab.h"

namespace spillway {

class Ledger;

// Reads parked slabs back into memory when their volumes ask. A slab keeps its place on the disk,
// so this needs no room there. It stays parked, and readable, until all of it has been read. So
// the work can be given up at any moment, and nobody need be told: the volume asks again.
class Unparker {
 public:
  Unparker(Ledger& ledger, Clock& clock);

  // kOk if the slab is now on its way, or already was. No write to it may still be unanswered: its
  // bytes went with the old memory, and it would be acknowledged without them.
  Outcome start(Slab& slab);
  // Call it before the slab is destroyed.
  void cancel(const Slab& slab);
  void cancel_all();

  // The memory of the slabs that are on their way. It does not count as lent yet.
  uint64_t bytes() const;

 private:
  struct Job {
    Slab& slab;
    std::unique_ptr<MemorySlab> memory;
    uint32_t bytes_read = 0;
  };

  bool may_finish(const Job& job) const;
  void review();
  void advance(const std::shared_ptr<Job>& job);
  void on_read(const std::shared_ptr<Job>& job, Outcome outcome, Bytes data);

  Ledger& ledger_;
  Clock& clock_;
  std::list<std::shared_ptr<Job>> jobs_;  // Newest first.
  std::unique_ptr<Timer> review_timer_;
};

}  // namespace spillway
