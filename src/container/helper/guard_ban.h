#pragma once

#include <linux/filter.h>
#include <sys/types.h>

#include <array>

#include "base/result.h"
#include "container/tracing/tracer.h"

// MADV_GUARD_INSTALL (Linux 6.13) discards pages without telling the userfaultfd, so a paged-out
// page would come back where the program expects zeros. A seccomp filter has the call fail with
// EINVAL, as on an older kernel, and programs fall back on mprotect().
//
// No filter sees the same advice when it goes through an io_uring, so a paged process may have
// none.
namespace spillway::guard_ban {

constexpr int kInstallAdvice = 102;

// Trusted, if the operator vouches that no guard will go through one.
enum class Rings : uint8_t { kDenied, kTrusted };
constexpr Rings rings_if_trusted(bool trusted) {
  return trusted ? Rings::kTrusted : Rings::kDenied;
}

using Filter = std::array<sock_filter, 21>;
Filter filter(Rings rings);

// Whether the held process has yet to be given the filter. Fails, with any remedy, if the filter
// would come too late to keep guards out of its memory.
Result<bool> examine(const Tracer::Hold& hold, Rings rings);

// Whether the call works for this process.
bool is_needed();

// For this thread, and whatever it starts or becomes. Needs CAP_SYS_ADMIN.
bool impose_on_self(Rings rings);

}  // namespace spillway::guard_ban
