#include "base/size.h"

#include <array>
#include <cctype>
#include <charconv>
#include <cmath>

namespace spillway {

Result<uint64_t> parse_size(std::string_view text) {
  constexpr std::string_view kSuffixes = "KMGT";
  const size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  const std::string_view suffix = text.substr(digits);
  const size_t rank = suffix.size() == 1 || (suffix.size() == 2 && suffix[1] == 'i')
                          ? kSuffixes.find(static_cast<char>(std::toupper(suffix[0])))
                          : std::string_view::npos;
  long double number = 0;  // It holds any 64-bit integer exactly.
  const char* end = text.data() + digits;
  const auto [rest, problem] = std::from_chars(text.data(), end, number, std::chars_format::fixed);
  const bool whole = text.find('.') == std::string_view::npos;
  if (problem == std::errc::invalid_argument || rest != end ||
      (suffix.empty() ? !whole : rank == std::string_view::npos)) {
    return failure("'{}' is not a size: give whole bytes, or one such as 512M, 4Gi or 6.7G", text);
  }
  const long double bytes =
      std::ldexp(number, suffix.empty() ? 0 : 10 * static_cast<int>(rank + 1));
  if (problem != std::errc() || bytes > INT64_MAX) {
    return failure("the size '{}' is too large", text);
  }
  return static_cast<uint64_t>(bytes);
}

std::string format_size(uint64_t bytes) {
  if (bytes < kKiB) {
    return fmt::format("{} B", bytes);
  }
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB"};
  double value = static_cast<double>(bytes) / kKiB;
  size_t unit = 0;
  while (value >= kKiB && unit + 1 < kUnits.size()) {
    value /= kKiB;
    ++unit;
  }
  return fmt::format("{:.1f} {}", value, kUnits[unit]);
}

}  // namespace spillway
