#include "pager/services/outgoing.h"

#include <algorithm>
#include <cstring>

#include "base/size.h"

namespace spillway::pager {

void Outgoing::add(std::span<const Slot> slots, const std::byte* data) {
  const std::lock_guard lock(mutex_);
  parcels_.push_back({slots, data});
}

void Outgoing::remove(std::span<const Slot> slots) {
  const std::lock_guard lock(mutex_);
  std::erase_if(parcels_, [&](const Parcel& one) { return one.slots.data() == slots.data(); });
}

bool Outgoing::copy(Slot slot, std::byte* page) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(parcels_, [&](const Parcel& parcel) {
    const size_t rank = std::ranges::find(parcel.slots, slot) - parcel.slots.begin();
    if (rank < parcel.slots.size()) {
      std::memcpy(page, parcel.data + rank * kPageSize, kPageSize);
    }
    return rank < parcel.slots.size();
  });
}

}  // namespace spillway::pager
