#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/result.h"
#include "sweep/kernel_types.h"

namespace spillway::sweep {

// Where this kernel records which swap slots are in use. The names are the kernel's.
struct SwapLayout {
  // struct swap_info_struct: one for each area.
  size_t area_bytes = 0;
  Field flags;
  Field bdev;
  Field swap_file;
  Field max;
  Field inuse_pages;
  Field cluster_info;
  uint64_t flags_when_on = 0;  // Those of a block device that swapon has finished with.

  Field bd_dev;  // Of struct block_device.

  // struct swap_cluster_info: one for each `cluster_slots` slots.
  size_t cluster_bytes = 0;
  uint64_t cluster_slots = 0;
  Field count;
  // Before Linux 6.12 a free cluster has a link in place of its count, and this bit set.
  std::optional<Field> is_free;

  // These point to an entry for each slot. A kernel has one or both, and a slot is free only if all
  // its entries are zero.
  std::optional<Field> swap_map;  // Of the area: bytes.
  std::optional<Field> table;     // Of the cluster, in later kernels: words. Null if it is free.

  uint32_t swap_show = 0;  // The type id of the function that prints /proc/swaps, or zero.
};

// Fails unless every field is there, and is of the expected kind.
Result<SwapLayout> parse_swap_layout(const btf& types);

// That of the running kernel. The first call reads some megabytes. Thread-safe.
const Result<SwapLayout>& running_swap_layout();

}  // namespace spillway::sweep
