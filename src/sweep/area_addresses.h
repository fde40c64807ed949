#pragma once

#include <vector>

#include "sweep/kernel_memory.h"
#include "sweep/swap_layout.h"

namespace spillway::sweep {

// Addresses in the kernel, among which is the swap_info_struct of each area that is on. Others may
// point to anything, or to nothing. It may block for tenths of a second.
Result<std::vector<uint64_t>> find_area_addresses(const SwapLayout& layout, KernelMemory& memory);

}  // namespace spillway::sweep
