#pragma once

#include "pager/spaces/process_handle.h"

// These make the tracer that holds a helper let it go, without its knowledge. They
// return whether it has. Hold no lock.
namespace spillway::pager {

// A leak checker stops every thread from a process that shares their memory, and then reads all of
// that, for which nothing could make room. A debugger has memory of its own, and is left alone.
bool free_from_sharer(const ProcessHandle& process, const Helper& helper);

// The last resort, for a debugger that may be waiting for what only the helper can give. One
// outside the container is left alone.
bool free_from_debugger(const ProcessHandle& process, const Helper& helper);

}  // namespace spillway::pager
