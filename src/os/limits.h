#pragma once

#include <sys/resource.h>

namespace spillway {

// Lets this process open as many descriptors as its hard limit allows, less `but_for`. Children
// inherit that.
inline void raise_descriptor_limit(rlim_t but_for = 0) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max - but_for;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace spillway
