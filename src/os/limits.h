#pragma once

#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>

#include "os/fd.h"

namespace spillway {

// Lets this process open as many descriptors as its hard limit allows. Children inherit that.
inline void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

// Whether only the last few descriptors are left. Those are for a process's own work, and must not
// go to connections that others can keep open. The kernel always gives out the lowest that is free.
inline bool is_short_of_descriptors() {
  constexpr long kFewestSpared = 28;
  constexpr long kMostSpared = 512;
  constexpr long kSparedDivisor = 8;
  const long limit = ::sysconf(_SC_OPEN_MAX);
  const Fd lowest(::eventfd(0, EFD_CLOEXEC));
  const long spared = std::clamp(limit / kSparedDivisor, kFewestSpared, kMostSpared);
  return !lowest || lowest.get() >= limit - std::min(spared, limit / 2);
}

// Has a write beyond `ulimit -f` fail, instead of ending this process. Unlike ignoring the signal,
// that is not passed on to the programs that it starts.
inline void survive_file_size_limit() {
  struct sigaction action {};
  if (::sigaction(SIGXFSZ, nullptr, &action) == 0 && action.sa_handler == SIG_DFL) {
    action.sa_handler = [](int) {};
    action.sa_flags = SA_RESTART;
    ::sigaction(SIGXFSZ, &action, nullptr);
  }
}

}  // namespace spillway
