#pragma once

#include <sys/mman.h>
#include <sys/uio.h>

#include "container/range.h"
#include "os/fd.h"

namespace spillway {

// madvise() for the process of a pidfd. The kernel may refuse or ignore it.
inline void advise(const Fd& process, Range range, int advice) {
  const iovec pages{reinterpret_cast<void*>(range.start), range.bytes()};
  ::process_madvise(process.get(), &pages, 1, advice, 0);
}

}  // namespace spillway
