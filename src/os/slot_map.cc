#include "os/slot_map.h"

#include <algorithm>
#include <numeric>

#include "base/result.h"

namespace spillway {

SlotMap::SlotMap(uint32_t pages) : slots_(pages), fill_(2 * pages / kSegmentSlots) {
  CHECK(pages <= kMaxPages && pages % kSegmentSlots == 0);
  std::iota(slots_.begin(), slots_.end(), 0);
  std::fill_n(fill_.begin(), pages / kSegmentSlots, kSegmentSlots);
}

SlotMap::SlotMap(std::vector<uint16_t> slots)
    : slots_(std::move(slots)), fill_(2 * slots_.size() / kSegmentSlots) {
  for (uint16_t& slot : slots_) {
    slot %= 2 * slots_.size();
    ++fill_[slot / kSegmentSlots];
  }
}

SlotMap::Write SlotMap::plan(std::span<const uint32_t> pages, size_t least_slots) const {
  const auto segment = static_cast<uint32_t>(std::ranges::min_element(fill_) - fill_.begin());
  Write write{segment * kSegmentSlots, std::vector(kSegmentSlots, kNoPage), 0};
  for (uint32_t page = 0; page < slots_.size(); ++page) {
    if (slots_[page] / kSegmentSlots == segment) {
      write.pages[slots_[page] % kSegmentSlots] = page;
    }
  }
  size_t end = 0;
  for (; end < kSegmentSlots && write.newcomers < pages.size(); ++end) {
    if (write.pages[end] == kNoPage) {
      write.pages[end] = pages[write.newcomers++];
    }
  }
  write.pages.resize(std::min<size_t>(std::max(end, least_slots), kSegmentSlots));
  return write;
}

// A page may be in it twice, in its old slot and a new one. Both hold the same, and the last
// counts.
void SlotMap::commit(const Write& write) {
  for (uint32_t i = 0; i < write.pages.size(); ++i) {
    if (const uint32_t page = write.pages[i]; page != kNoPage) {
      --fill_[slots_[page] / kSegmentSlots];
      slots_[page] = write.first_slot + i;
      ++fill_[slots_[page] / kSegmentSlots];
    }
  }
}

}  // namespace spillway
