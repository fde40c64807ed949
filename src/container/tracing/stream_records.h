#pragma once

#include <sys/types.h>

#include <cstdint>

namespace spillway {

// With a stop pending, recvmmsg(MSG_WAITALL) on a stream ends a record short, and goes on to the
// next if more has come meanwhile. This moves the bytes down until only the last record can be
// short, and returns how many records that leaves of the `count` at `headers`. It waits for cold
// pages, so the tracer must not call it. The thread must stay stopped.
long close_gaps_between_records(pid_t thread, uintptr_t headers, long count);

}  // namespace spillway
