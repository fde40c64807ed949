#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

namespace spillway {

// Counts what several volumes hold against one limit. Each has a Share, and may have its own
// thread.
class Budget {
 public:
  struct Terms {
    uint64_t limit;  // For all together.
    uint64_t unit;   // The least that is of any use. So much is kept for each, if all can have it.
  };

  // By default it is the only one, and has the whole limit.
  class Share {
   public:
    Share() = default;
    // The budget must outlive it.
    Share(Budget& budget, size_t number) : budget_(&budget), number_(number) {}

    bool has_others() const { return budget_ != nullptr; }
    // How much it may hold in all, as things stand.
    uint64_t allowance(Terms terms) const;
    // Says how much it holds in all, which may be past the limit.
    void hold(uint64_t bytes) const;
    // The same, unless the others have taken the room.
    bool try_hold(uint64_t bytes, Terms terms) const;

   private:
    uint64_t allowance_under_lock(Terms terms) const;

    Budget* budget_ = nullptr;
    size_t number_ = 0;
  };

  explicit Budget(size_t shares) : held_(shares) {}

 private:
  std::mutex mutex_;
  std::vector<uint64_t> held_;
};

}  // namespace spillway
