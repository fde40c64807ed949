#pragma once

#include <linux/filter.h>
#include <sys/types.h>

#include <vector>

#include "base/result.h"
#include "container/tracing/tracer.h"

// A seccomp filter that refuses the calls that would change a process's pages behind its pager:
//
// - MADV_GUARD_INSTALL (Linux 6.13) and shmat(SHM_REMAP) discard pages without an event. No filter
//   sees that advice when it goes through an io_uring, so where there are guards, it may have none.
// - The kernel hardly asks which userfaultfd a mapping belongs to. One of the program's own could
//   take evicted pages for holes, and the pager could take its mappings for its own.
namespace spillway::call_ban {

// As a fourth argument, which the kernel ignores, this lets the helper use a userfaultfd.
constexpr uint32_t kPassword = 0x5911'3a7d;

// Trusted, if the operator vouches that no guard will go through one.
enum class Rings : uint8_t { kDenied, kTrusted };

// On a kernel without MADV_GUARD_INSTALL a ring can do no harm, and so is always trusted.
Rings on_this_kernel(Rings wanted);

std::vector<sock_filter> filter(Rings rings);

// Whether the stopped process has yet to be given the filter. Fails, with any remedy, if the filter
// would come too late to keep those calls out of its memory.
Result<bool> examine(const Tracer::PtraceStop& stop, Rings rings);

// For this thread, and whatever it starts or becomes. Needs CAP_SYS_ADMIN.
bool impose_on_self(Rings rings);

}  // namespace spillway::call_ban
