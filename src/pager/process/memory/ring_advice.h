#pragma once

#include <vector>

#include "pager/process/memory/memory_view.h"

namespace spillway {

// An IORING_OP_MADVISE request.
struct RingAdvice {
  int advice;
  bool has_successor;  // Another request may run the moment that it has ended.
};

// Those for all of this range that the process's submission queues still show. An entry stays until
// the program reuses it, so one may have ended long ago, and one that is running may be missing.
std::vector<RingAdvice> find_ring_advice(const MemoryView& view, Range range);

}  // namespace spillway
