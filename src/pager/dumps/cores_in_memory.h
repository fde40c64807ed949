#pragma once

#include <list>
#include <mutex>

#include "pager/accounting/memory_budget.h"
#include "pager/process/dumps/core_file.h"

namespace spillway::pager {

// The kernel charges what the pager writes into a core on tmpfs to the pager, and can never drop
// it. This counts it against the container instead, for as long as the file lasts. Thread-safe.
class CoresInMemory {
 public:
  CoresInMemory(MemoryBudget& budget, bool has_total) : budget_(budget), has_total_(has_total) {}

  // Runs `complete`, during which the core refuses to grow by more than the container can spare.
  // A container without a total may have one larger core at a time, outside its limit, if the host
  // can well spare that.
  Status account_for(CoreFile& core, const std::function<Status()>& complete);
  // Frees the cores that have been deleted and closed. It does not wait for account_for().
  void release_deleted();

 private:
  struct Core {
    Fd file;
    uint64_t bytes;  // Counted against the container. None if it lies outside the limit.
  };

  void release_deleted_locked();

  MemoryBudget& budget_;
  const bool has_total_;
  std::mutex mutex_;
  std::list<Core> cores_;
};

}  // namespace spillway::pager
