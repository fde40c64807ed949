#include "os/contiguous_buffer.h"

#include <bit>
#include <mutex>

#include "base/bits.h"
#include "base/drop_pages.h"
#include "os/direct_io.h"

namespace spillway {
namespace {

constexpr size_t kContiguousBuffers = 8;
constexpr size_t kContiguousBytes = kContiguousBuffers * kDiskBufferSize;
static_assert(kContiguousBytes % kHugePageSize == 0);

// It takes no memory until it is written. Empty if no addresses could be had.
MutableBytes contiguous_memory() {
  static const MutableBytes memory = [] {
    void* const start = ::mmap(nullptr, kContiguousBytes + kHugePageSize, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) {
      return MutableBytes();
    }
    const auto address = reinterpret_cast<uintptr_t>(start);
    std::byte* const aligned =
        static_cast<std::byte*>(start) + (round_up(address, kHugePageSize) - address);
    ::madvise(aligned, kContiguousBytes, MADV_HUGEPAGE);
    ::madvise(aligned, kContiguousBytes, MADV_DONTFORK);
    return MutableBytes(aligned, kContiguousBytes);
  }();
  return memory;
}

std::mutex contiguous_mutex;
uint64_t contiguous_in_use = 0;  // A bit for each buffer.

size_t take_lowest_free_buffer() {
  const std::lock_guard lock(contiguous_mutex);
  const size_t index = std::countr_one(contiguous_in_use);
  contiguous_in_use |= index < kContiguousBuffers ? bit(index) : 0;
  return index;
}

}  // namespace

ContiguousBuffer::ContiguousBuffer() : index_(take_lowest_free_buffer()) {}

ContiguousBuffer::~ContiguousBuffer() {
  const std::lock_guard lock(contiguous_mutex);
  contiguous_in_use &= ~bit(index_);
}

MutableBytes ContiguousBuffer::bytes() const {
  return index_ < kContiguousBuffers && !contiguous_memory().empty()
             ? contiguous_memory().subspan(index_ * kDiskBufferSize, kDiskBufferSize)
             : disk_buffer();
}

void ContiguousBuffer::drop_all() {
  const std::lock_guard lock(contiguous_mutex);
  if (contiguous_in_use == 0) {
    drop_pages(contiguous_memory());
  }
}

}  // namespace spillway
