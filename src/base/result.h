#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/check.h"

namespace spillway {

// An operating error: what failed, in words fit for a user, and the errno if there was one.
struct Error {
  int code = 0;
  std::string message;

  // The same error as "context: message".
  Error within(std::string_view context) const;
};

template <typename... Args>
Error failure(fmt::format_string<Args...> format, Args&&... args) {
  return Error{0, fmt::format(format, std::forward<Args>(args)...)};
}

Error error_from_errno(int code, std::string_view what);

// Describes the system call that has just failed: "what: strerror(errno)".
template <typename... Args>
Error errno_failure(fmt::format_string<Args...> format, Args&&... args) {
  const int code = errno;
  return error_from_errno(code, fmt::format(format, std::forward<Args>(args)...));
}

// A value or the Error that prevented it. Reading the side that is absent crashes.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
  requires std::is_convertible_v<U&&, T> Result(U&& value)
      : state_(std::in_place_index<0>, std::forward<U>(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T&& operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  const Error& error() const { return std::get<1>(state_); }
  T value_or(T fallback) const { return *this ? **this : std::move(fallback); }

 private:
  std::variant<T, Error> state_;
};

// Success (`return {};`) or an Error.
class [[nodiscard]] Status {
 public:
  Status() = default;
  Status(Error error) : error_(std::move(error)) {}

  explicit operator bool() const { return !error_.has_value(); }
  const Error& error() const { return error_.value(); }

 private:
  std::optional<Error> error_;
};

}  // namespace spillway

// Returns the error of a Status or Result to the caller.
#define TRY(expression)                              \
  do {                                               \
    if (auto&& outcome_ = (expression); !outcome_) { \
      return outcome_.error();                       \
    }                                                \
  } while (false)

#define SPILLWAY_JOIN_(a, b) a##b
#define SPILLWAY_JOIN(a, b) SPILLWAY_JOIN_(a, b)

// TRY_ASSIGN(auto file, open_file(path)); unwraps a Result or returns its error.
#define TRY_ASSIGN(target, expression)                  \
  auto SPILLWAY_JOIN(result_, __LINE__) = (expression); \
  if (!SPILLWAY_JOIN(result_, __LINE__)) {              \
    return SPILLWAY_JOIN(result_, __LINE__).error();    \
  }                                                     \
  target = *std::move(SPILLWAY_JOIN(result_, __LINE__))
