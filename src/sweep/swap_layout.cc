#include "sweep/swap_layout.h"

#include <unistd.h>

#include "base/size.h"
#include "sweep/slot_reader.h"

namespace spillway::sweep {
namespace {

using Kind = TypeFinder::Kind;

constexpr const char* kArea = "swap_info_struct";
constexpr const char* kCluster = "swap_cluster_info";

// SWAPFILE_CLUSTER is a macro, which BTF lacks. It is a huge page if those are swapped whole. With
// a wrong answer the clusters' counts disagree with their slots, and so nothing is dropped.
uint64_t slots_in_a_cluster(const TypeFinder& find) {
  if (const uint32_t entries = find.array_length("swap_table", "entries")) {
    return entries;
  }
  const uint32_t orders = std::max(find.array_length(kArea, "nonfull_clusters"),
                                   find.array_length("percpu_cluster", "next"));
  return orders > 1 || find.function("split_swap_cluster") != 0 ? 512 : 256;
}

Result<SwapLayout> read_running_layout() {
  if (::getpagesize() != kPageSize) {
    return failure("this kernel's pages are not of 4 KiB");
  }
  TRY_ASSIGN(const auto types, read_running_types());
  return parse_swap_layout(*types);
}

}  // namespace

Result<SwapLayout> parse_swap_layout(const btf& types) {
  TypeFinder find(types, "swap tables");
  SwapLayout layout{
      .area_bytes = find.size_of(kArea),
      .flags = find.field(kArea, "flags", Kind::kInteger),
      .bdev = find.field(kArea, "bdev", Kind::kPointer),
      .swap_file = find.field(kArea, "swap_file", Kind::kPointer),
      .max = find.field(kArea, "max", Kind::kInteger),
      .inuse_pages = find.field(kArea, "inuse_pages", Kind::kInteger),
      .cluster_info = find.pointer_to_elements(kArea, "cluster_info", find.size_of(kCluster)),
      .flags_when_on = find.enumerator("SWP_WRITEOK") | find.enumerator("SWP_BLKDEV"),
      .bd_dev = find.field("block_device", "bd_dev", Kind::kInteger),
      .cluster_bytes = find.size_of(kCluster),
      .cluster_slots = slots_in_a_cluster(find),
      .swap_show = find.function("swap_show")};
  find.require(kGroupSlots % layout.cluster_slots == 0, "the size of a cluster");

  if (find.has(kCluster, "data")) {
    layout.count = find.field(kCluster, "data", Kind::kInteger);
    layout.is_free = Field{find.field(kCluster, "flags", Kind::kInteger).bit_offset, 1};
  } else {
    layout.count = find.field(kCluster, "count", Kind::kInteger);
  }
  if (find.has(kArea, "swap_map")) {
    layout.swap_map = find.pointer_to_elements(kArea, "swap_map", 1);
  }
  if (find.has(kCluster, "table") || !layout.swap_map) {
    layout.table = find.pointer_to_elements(kCluster, "table", sizeof(uint64_t));
  }
  TRY(find.status());
  return layout;
}

const Result<SwapLayout>& running_swap_layout() {
  static const Result<SwapLayout> layout = read_running_layout();
  return layout;
}

}  // namespace spillway::sweep
