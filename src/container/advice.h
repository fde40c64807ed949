#pragma once

#include <sys/mman.h>
#include <sys/uio.h>

#include "container/range.h"
#include "os/fd.h"

namespace spillway {

// madvise() for the process of a pidfd. False if the kernel refuses; it may also ignore it.
inline bool advise(const Fd& process, Range range, int advice) {
  const iovec pages{reinterpret_cast<void*>(range.start), range.bytes()};
  return ::process_madvise(process.get(), &pages, 1, advice, 0) >= 0;
}

}  // namespace spillway
