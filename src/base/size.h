#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace spillway {

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;
constexpr uint64_t kGiB = 1024 * kMiB;

constexpr uint64_t kPageSize = 4 * kKiB;
constexpr uint64_t kHugePageSize = 2 * kMiB;

constexpr uint64_t round_down(uint64_t value, uint64_t unit) {
  return value - value % unit;
}

constexpr uint64_t round_up(uint64_t value, uint64_t unit) {
  return round_down(value + unit - 1, unit);
}

constexpr uint64_t minus_or_zero(uint64_t from, uint64_t amount) {
  return from > amount ? from - amount : 0;
}

// Parses "4096", "16M", "4Gi" or "6.7G". K, M, G and T are powers of 1024, with or without the i.
Result<uint64_t> parse_size(std::string_view text);

// For people: "1.5 GiB".
std::string format_size(uint64_t bytes);

}  // namespace spillway
