#pragma once

#include <vector>

#include "pager/pages/slots.h"

namespace spillway::pager {

// The pages that have left the container and still lie in an evictor's buffer. A mistaken eviction
// shows within microseconds, long before the page-out is acknowledged, so that fault is served from
// here. Thread-safe.
class WritebackBuffers {
 public:
  // `data` has the slots' contents in order. Both must stay as they are until remove().
  void add(std::span<const Slot> slots, const std::byte* data);
  void remove(std::span<const Slot> slots);

  // False if the slot is not here.
  bool copy(Slot slot, std::byte* page) const;

 private:
  struct Batch {
    std::span<const Slot> slots;
    const std::byte* data;
  };

  mutable SpinMutex mutex_;
  std::vector<Batch> batches_;
};

}  // namespace spillway::pager
