#pragma once

namespace spillway {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);

}  // namespace spillway

// States an invariant. A broken one crashes the process, in every build: going on could return a
// wrong page. Never use it on input from a peer, a container or a user; that gets an Error.
#define CHECK(condition)                                     \
  (__builtin_expect(!!(condition), 1) ? static_cast<void>(0) \
                                      : ::spillway::check_failed(#condition, __FILE__, __LINE__))
