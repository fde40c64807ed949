#pragma once

#include <sys/resource.h>

namespace spillway {

// Lets this process open as many descriptors as its hard limit allows. Children inherit that.
inline void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace spillway
