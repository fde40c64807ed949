#pragma once

#include <sys/mman.h>

#include "base/bytes.h"

namespace spillway {

// Gives whole pages back to the system, even if they are locked. They then read as zeros.
inline bool drop_pages(MutableBytes pages) {
  return ::madvise(pages.data(), pages.size(), MADV_DONTNEED) == 0 ||
         ::madvise(pages.data(), pages.size(), MADV_DONTNEED_LOCKED) == 0;
}

// Before Linux 5.18 the above fails on locked ones.
inline bool can_drop_locked_pages() {
  return ::madvise(nullptr, 0, MADV_DONTNEED_LOCKED) == 0;
}

}  // namespace spillway
