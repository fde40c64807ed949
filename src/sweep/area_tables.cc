#include "sweep/area_tables.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <cstring>

#include "base/bits.h"
#include "base/size.h"

namespace spillway::sweep {
namespace {

constexpr unsigned kMinorBits = 20;  // In the kernel's own dev_t.
constexpr unsigned kInUseBits = 30;  // Since Linux 6.14 a higher bit of inuse_pages is a flag.

template <typename Entry>
SlotSet zero_entries(std::span<const std::byte> entries) {
  SlotSet zero;
  for (size_t i = 0; i < entries.size() / sizeof(Entry); ++i) {
    Entry entry;
    std::memcpy(&entry, &entries[i * sizeof entry], sizeof entry);
    zero[i] = entry == 0;
  }
  return zero;
}

}  // namespace

Result<std::unique_ptr<SlotReader>> AreaTables::find(const SwapLayout& layout,
                                                     const std::shared_ptr<KernelMemory>& memory,
                                                     std::span<const uint64_t> addresses,
                                                     dev_t device) {
  const uint64_t wanted = uint64_t{major(device)} << kMinorBits | minor(device);
  for (const uint64_t address : addresses) {
    std::unique_ptr<AreaTables> tables(new AreaTables(layout, memory, address));
    const Result<Area> area = tables->read_area();
    if (!area || area->identity.device != wanted ||
        (area->flags & layout.flags_when_on) != layout.flags_when_on) {
      continue;
    }
    if (area->identity.clusters == 0) {
      return failure("the kernel takes the swap area for a rotating disk, and counts no clusters");
    }
    tables->identity_ = area->identity;
    TRY(tables->compare_counts());
    return tables;
  }
  return Error{ENODEV, "the swap area is not on"};
}

Result<AreaTables::Area> AreaTables::read_area() {
  TRY_ASSIGN(const auto bytes, memory_->read(address_, layout_.area_bytes));
  Area area{.identity = {.bdev = layout_.bdev.in(bytes),
                         .swap_file = layout_.swap_file.in(bytes),
                         .slots = layout_.max.in(bytes),
                         .clusters = layout_.cluster_info.in(bytes),
                         .swap_map = layout_.swap_map ? layout_.swap_map->in(bytes) : 0},
            .flags = layout_.flags.in(bytes),
            .in_use = layout_.inuse_pages.in(bytes)&low_bits(kInUseBits)};
  // swapoff leaves `bdev` dangling.
  if (area.identity.swap_file != 0 && area.identity.bdev != 0) {
    TRY_ASSIGN(const auto bdev, memory_->read(area.identity.bdev, layout_.bd_dev.end()));
    area.identity.device = layout_.bd_dev.in(bdev);
  }
  return area;
}

Result<uint64_t> AreaTables::slots_in_use() {
  TRY_ASSIGN(const Area area, read_area());
  if (area.identity != identity_) {
    return Error{ENODEV, "the swap area has been turned off"};
  }
  if (compared_while_empty_ && area.in_use != 0) {
    return Error{ENODEV, "the swap area's counts have not been compared yet"};
  }
  return area.in_use;
}

uint64_t AreaTables::count_in(std::span<const std::byte> cluster) const {
  return layout_.is_free && layout_.is_free->in(cluster) != 0 ? 0 : layout_.count.in(cluster);
}

// The clusters must account for the slots that the area has in use, but for an eighth: pages come
// and go while they are added up.
Status AreaTables::compare_counts() {
  TRY_ASSIGN(const uint64_t before, slots_in_use());
  const uint64_t padded_slots = round_up(identity_.slots, layout_.cluster_slots);
  const uint64_t all_bytes = padded_slots / layout_.cluster_slots * layout_.cluster_bytes;
  const uint64_t at_once = KernelMemory::kMostBytes / layout_.cluster_bytes * layout_.cluster_bytes;
  uint64_t counted = 0;
  for (uint64_t offset = 0; offset < all_bytes; offset += at_once) {
    TRY_ASSIGN(auto clusters,
               memory_->read(identity_.clusters + offset, std::min(at_once, all_bytes - offset)));
    for (; !clusters.empty(); clusters = clusters.subspan(layout_.cluster_bytes)) {
      counted += std::min(count_in(clusters), layout_.cluster_slots);
    }
  }
  TRY_ASSIGN(const uint64_t after, slots_in_use());
  const uint64_t in_use = std::min(before, after);
  const uint64_t header_and_padding = 1 + padded_slots - identity_.slots;
  if (counted < header_and_padding + in_use - in_use / 8) {
    return failure("the kernel's swap clusters do not account for the slots that are in use");
  }
  compared_while_empty_ = in_use == 0;
  return {};
}

Result<std::span<const std::byte>> AreaTables::read_cluster(uint64_t cluster) {
  return memory_->read(identity_.clusters + cluster * layout_.cluster_bytes, layout_.cluster_bytes);
}

// The kernel may free a table while it is being copied. That does no harm: it does so only when all
// the cluster's slots are free.
Result<SlotSet> AreaTables::free_in_cluster(uint64_t cluster) {
  const uint64_t first = cluster * layout_.cluster_slots;
  const uint64_t slots = std::min(layout_.cluster_slots, identity_.slots - first);
  TRY_ASSIGN(const auto before, read_cluster(cluster));
  const uint64_t count = count_in(before);
  const uint64_t table = layout_.table ? layout_.table->in(before) : 0;
  SlotSet free = ~SlotSet() >> (kGroupSlots - slots);
  if (layout_.swap_map) {
    TRY_ASSIGN(const auto entries, memory_->read(identity_.swap_map + first, slots));
    free &= zero_entries<uint8_t>(entries);
  }
  if (table != 0) {
    TRY(slots_in_use());  // After a swapoff that address would have come from freed memory.
    TRY_ASSIGN(const auto entries, memory_->read(table, slots * sizeof(uint64_t)));
    free &= zero_entries<uint64_t>(entries);
  }
  TRY_ASSIGN(const auto after, read_cluster(cluster));
  // The count includes the header, and the slots past the area's end.
  const uint64_t accounted_for = free.count() + count;
  if (count_in(after) != count) {
    return Error{EAGAIN, "a swap cluster changed while it was read"};
  }
  if (accounted_for == layout_.cluster_slots) {
    return free;
  }
  if (accounted_for > layout_.cluster_slots && free.any()) {
    suspect_cluster_ = cluster;
  }
  return Error{EAGAIN, "a swap cluster's slots disagree with its count"};
}

Result<SlotSet> AreaTables::free_slots(uint64_t group) {
  TRY(slots_in_use());
  if (suspect_cluster_) {
    TRY(free_in_cluster(*suspect_cluster_));
    suspect_cluster_.reset();
  }
  const uint64_t first = group * kGroupSlots;
  const uint64_t end = std::min(first + kGroupSlots, identity_.slots);
  SlotSet free;
  for (uint64_t slot = first; slot < end; slot += layout_.cluster_slots) {
    TRY_ASSIGN(const SlotSet part, free_in_cluster(slot / layout_.cluster_slots));
    free |= part << (slot - first);
  }
  TRY(slots_in_use());  // The tables were the area's all along.
  return free;
}

}  // namespace spillway::sweep
