#pragma once

#include <linux/filter.h>
#include <sys/types.h>

#include <vector>

#include "base/result.h"
#include "container/tracing/tracer.h"

// A seccomp filter for the calls that change a process's pages without telling its pager. They fail
// with EINVAL, as on a kernel that lacks or refuses them:
//
// - MADV_GUARD_INSTALL (Linux 6.13) would bring a cold page back where the program expects zeros.
//   No filter sees that advice when it goes through an io_uring, so there may be none.
// - UFFDIO_MOVE, on a userfaultfd of the program's own, would take cold pages for holes.
// - UFFDIO_UNREGISTER, on kernels that do not ask whose memory it is, would turn them into zeros.
namespace spillway::call_ban {

// Trusted, if the operator vouches that no guard will go through one.
enum class Rings : uint8_t { kDenied, kTrusted };

// It bans only what this kernel makes necessary.
std::vector<sock_filter> filter(Rings rings);

// Whether the held process has yet to be given the filter. Fails, with any remedy, if the filter
// would come too late to keep those calls out of its memory.
Result<bool> examine(const Tracer::Hold& hold, Rings rings);

// For this thread, and whatever it starts or becomes. Needs CAP_SYS_ADMIN.
bool impose_on_self(Rings rings);

}  // namespace spillway::call_ban
