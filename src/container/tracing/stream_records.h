#pragma once

#include <cstdint>

#include "container/thread_handle.h"

namespace spillway {

// With a stop pending, recvmmsg(MSG_WAITALL) on a stream ends a record short, and goes on to the
// next if more has come meanwhile. This moves the bytes down until only the last record can be
// short, and returns how many records that leaves of the `count` at `headers`. It waits for cold
// pages, so the tracer must not call it. Its caller must stay stopped, and `thread` be one in its
// memory whose id no exec can take over.
long close_gaps_between_records(const ThreadHandle& thread, uintptr_t headers, long count);

}  // namespace spillway
