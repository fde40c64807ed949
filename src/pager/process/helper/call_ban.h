#pragma once

#include <linux/filter.h>
#include <sys/syscall.h>
#include <sys/types.h>

#include <vector>

#include "base/result.h"
#include "os/fd.h"
#include "pager/process/helper/call_listener.h"
#include "pager/process/tracing/tracee.h"
#include "pager/process/tracing/tracer.h"

// A seccomp filter that refuses the calls that would change a process's pages behind its pager:
//
// - MADV_GUARD_INSTALL (Linux 6.13) and shmat(SHM_REMAP) discard pages without an event. No filter
//   sees that advice when it goes through an io_uring, so where there are guards, a process may
//   have only rings that a RingRestrictor has made, or else none.
// - pidfd_getfd() could fetch an unrestricted ring from a process that does not have the filter. It
//   is refused only where rings can be used. The kernel passes no ring through a socket.
// - remap_file_pages() maps shared memory anew, unregistered, so evicted pages would read as zeros.
// - The kernel hardly asks which userfaultfd a mapping belongs to. One of the program's own could
//   take evicted pages for holes, and the pager could take its mappings for its own.
// - A process that shares its memory with another can be killed inside mremap(), which then moves
//   pages without an event. So clone() makes no such process, but for the kinds that move nothing.
// - A pipe that vmsplice() has given a page would miss the writes after its eviction. That call is
//   refused unless it can be referred to the pager.
// - A ptrace stop can cut short a record in the middle of a recvmmsg(MSG_WAITALL).
namespace spillway::call_ban {

// As a fourth argument, which the kernel ignores, this lets the helper's moves through. It is no
// secret, and opens nothing that the program could not have its helper do.
constexpr uint32_t kPassword = 0x5911'3a7d;
// A call that does nothing, but that a filter with a listener refers to it. It is one that
// the helper needs anyway: a call that the program's filter forbids would be made with none in
// force.
constexpr SystemCall kCallToListener{SYS_read, {0, 0, 0, kPassword}};

enum class Rings : uint8_t {
  kDenied,
  kRestricted,  // io_uring_setup is referred to the filter's listener.
  kTrusted,     // The operator vouches that no guard will go through one.
};

// On a kernel without MADV_GUARD_INSTALL a ring can do no harm, and so is always trusted.
Rings on_this_kernel(Rings wanted);

// A call that is referred to a listener fails for good once that has been closed. So only a pager
// that stays for the life of its container can have those referred that must go on working.
enum class Tenure : uint8_t { kMayLetGo, kForLife };

std::vector<sock_filter> filter(Rings rings, Tenure tenure = Tenure::kMayLetGo);
// The number that a referred call has on x86-64, whichever ABI it came through.
long native_number(const CallListener::Call& call);

// Whether the stopped process has yet to be given the filter. Fails, with any remedy, if the filter
// would come too late to keep those calls out of its memory.
Result<bool> examine(const Tracer::PtraceStop& stop, Rings rings);

// These two are for a process that has yet to start the container's program, and so has no ring.
// Where rings would be denied, they are restricted instead if the process can have a listener, and
// the result is then that listener. They need the process to have CAP_SYS_ADMIN or no_new_privs.

// For this thread, and whatever it starts or becomes. If there is a listener, it is for life. There
// is none if the operator trusts rings, which is also how a container can have one of its own.
Result<Fd> impose_on_self(Rings rings);
// For all the threads of a stopped process.
Result<Fd> impose_on(const Tracer::PtraceStop& stop, Rings rings);

}  // namespace spillway::call_ban
