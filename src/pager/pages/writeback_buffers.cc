#include "pager/pages/writeback_buffers.h"

#include <algorithm>
#include <cstring>

#include "base/size.h"

namespace spillway::pager {

void WritebackBuffers::add(std::span<const Slot> slots, const std::byte* data) {
  const std::lock_guard lock(mutex_);
  batches_.push_back({slots, data});
}

void WritebackBuffers::remove(std::span<const Slot> slots) {
  const std::lock_guard lock(mutex_);
  std::erase_if(batches_, [&](const Batch& one) { return one.slots.data() == slots.data(); });
}

bool WritebackBuffers::copy(Slot slot, std::byte* page) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(batches_, [&](const Batch& batch) {
    const size_t rank = std::ranges::find(batch.slots, slot) - batch.slots.begin();
    if (rank < batch.slots.size()) {
      std::memcpy(page, batch.data + rank * kPageSize, kPageSize);
    }
    return rank < batch.slots.size();
  });
}

}  // namespace spillway::pager
