#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "pager/pages/slots.h"

namespace spillway::pager {

// Compresses pages and lays them end to end in packs: slots that hold no page of their own, and
// that the volume stores in their place. A page lies in one pack, or in two that follow each other.
// One thread at a time may use it.
class PagePacker {
 public:
  // Takes up to kMaxBatchPages packs, and must have copied their contents when it returns.
  using Sink = std::function<void(std::span<const Slot> packs, const std::byte* data)>;

  explicit PagePacker(Slots& slots) : slots_(slots) {}

  // Judges by a few of the pages whether packing them would save enough.
  bool is_worthwhile(const std::byte* data, size_t pages);
  // `data` has a page for each of the slots, which must be buffered. Returns the packs, which are
  // buffered too, and which live for as long as any page in them.
  std::vector<Slot> pack(std::span<const Slot> slots, const std::byte* data, const Sink& sink);

 private:
  Slots& slots_;
  Buffer stream_{(kMaxBatchPages + 1) * kPageSize};
};

// `packed` is a page's bytes as they lie in its packs.
void unpack_page(Bytes packed, std::byte* page);

}  // namespace spillway::pager
