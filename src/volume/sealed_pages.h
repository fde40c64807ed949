#pragma once

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/drop_pages.h"
#include "volume/seal.h"

namespace spillway {

// Room for one batch of sealed pages, which may be sent in place. A donor that is slow to take them
// then gets whatever lies here later, so nothing but sealed pages ever does.
class SealedPages {
 public:
  explicit SealedPages(size_t page_size)
      : page_size_(page_size), buffer_(kMaxBatchPages * page_size) {}
  SealedPages(SealedPages&&) = default;
  // The network keeps the memory that it still refers to, and the heap gets other.
  ~SealedPages() {
    if (buffer_ && may_be_sent_in_place()) {
      CHECK(drop_pages(buffer_.bytes()));
    }
  }

  bool may_be_sent_in_place() const { return page_size_ == kPageSize; }
  // Only to be read.
  std::byte* at(size_t index) const { return buffer_.data() + index * page_size_; }

  Seal seal(size_t index, Sealer& sealer, PageNumber page, const std::byte* plain) {
    // A cipher may keep half-done work in its output.
    alignas(kPageSize) std::array<std::byte, kPageSize> sealed;
    const Seal seal = sealer.seal(page, plain, sealed.data());
    std::copy_n(sealed.data(), page_size_, at(index));
    return seal;
  }

 private:
  const size_t page_size_;
  Buffer buffer_;
};

}  // namespace spillway
