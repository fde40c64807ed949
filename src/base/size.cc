#include "base/size.h"

#include <array>
#include <cctype>
#include <charconv>

namespace spillway {

Result<uint64_t> parse_size(std::string_view text) {
  constexpr std::string_view kSuffixes = "KMGT";
  uint64_t number = 0;
  const auto [rest, problem] = std::from_chars(text.begin(), text.end(), number);
  const std::string_view suffix(rest, text.end());
  const size_t rank = suffix.size() == 1
                          ? kSuffixes.find(static_cast<char>(std::toupper(suffix[0])))
                          : std::string_view::npos;
  if (problem == std::errc::invalid_argument ||
      (!suffix.empty() && rank == std::string_view::npos)) {
    return failure("'{}' is not a size: give whole bytes, or a number with K, M, G or T", text);
  }
  const size_t shift = suffix.empty() ? 0 : 10 * (rank + 1);
  if (problem != std::errc() || number > (uint64_t{INT64_MAX} >> shift)) {
    return failure("the size '{}' is too large", text);
  }
  return number << shift;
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
