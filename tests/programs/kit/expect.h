#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <cstring>
#include <source_location>
#include <string_view>

// Otherwise every program spends three seconds compiling its own copy of fmt's core.
extern template void fmt::detail::vformat_to(fmt::detail::buffer<char>&, fmt::string_view,
                                             fmt::format_args, fmt::detail::locale_ref);

namespace programs {

// The exit status of a program that saw something it should never see.
constexpr int kFailedStatus = 3;

// Writes one line that starts with "FAILED" to stderr and ends the whole process at once.
[[noreturn]] void fail(std::string_view message,
                       std::source_location where = std::source_location::current());

template <typename T>
T expect_success(T result, const char* call,
                 std::source_location where = std::source_location::current()) {
  if (result == (T)-1) {
    fail(fmt::format("{}: {}", call, std::strerror(errno)), where);
  }
  return result;
}

}  // namespace programs

#define EXPECT(condition, ...)                    \
  do {                                            \
    if (!(condition)) {                           \
      ::programs::fail(fmt::format(__VA_ARGS__)); \
    }                                             \
  } while (false)

// The result of a system call that must not fail.
#define SYS(call) ::programs::expect_success(call, #call)
