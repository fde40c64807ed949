#include "base/result.h"

#include <system_error>

namespace spillway {

Error Error::within(std::string_view context) const {
  return Error{code, fmt::format("{}: {}", context, message)};
}

Error error_from_errno(int code, std::string_view what) {
  return Error{code, fmt::format("{}: {}", what, std::generic_category().message(code))};
}

}  // namespace spillway
