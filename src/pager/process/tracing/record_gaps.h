#pragma once

#include <sys/types.h>

#include "pager/process/tracing/registers.h"

namespace spillway {

// With a stop pending, a recvmmsg(MSG_WAITALL) on a stream ends a record short, and goes on to the
// next if more has come meanwhile. This moves the later bytes down, so that only the last record is
// short, and gives the thread the new count. Its tracer must call it as soon as it has stopped.
//
// The filter refuses such a call, so the process is not paged yet, and no page needs waiting for.
// A move that cannot be finished, even as the tracer dies, kills the process.
void close_gaps_between_records(pid_t thread, Registers& stopped);

}  // namespace spillway
