#include "pager/process/memory/ring_advice.h"

#include <linux/io_uring.h>

#include <algorithm>
#include <array>

namespace spillway {

std::vector<RingAdvice> find_ring_advice(const MemoryView& view, Range range) {
  std::vector<RingAdvice> found;
  for (auto mapping = view.shared_mapping_from(0); mapping;
       mapping = view.shared_mapping_from(mapping->range.end)) {
    if (!mapping->ring || mapping->offset != IORING_OFF_SQES) {
      continue;
    }
    std::vector<io_uring_sqe> requests(mapping->range.bytes() / sizeof(io_uring_sqe));
    if (!view.peek(std::array{mapping->range}, reinterpret_cast<std::byte*>(requests.data()))) {
      continue;
    }
    const bool drains = std::ranges::any_of(requests, [](const io_uring_sqe& request) {
      return (request.flags & IOSQE_IO_DRAIN) != 0;
    });
    for (const io_uring_sqe& request : requests) {
      const uint64_t bytes = round_up(request.off != 0 ? request.off : request.len, kPageSize);
      if (request.opcode == IORING_OP_MADVISE &&
          Range{request.addr, request.addr + bytes}.covers(range)) {
        found.push_back({static_cast<int>(request.fadvise_advice),
                         drains || (request.flags & (IOSQE_IO_LINK | IOSQE_IO_HARDLINK)) != 0});
      }
    }
  }
  return found;
}

}  // namespace spillway
