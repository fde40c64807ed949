#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace spillway {

// A rate of processor time, as in a container's quota. By default it is more than any host has.
struct Cpus {
  static constexpr uint32_t kPerCpu = 1000;
  // A pager needs nearly this much just to hold the limit.
  static constexpr uint32_t kLeast = kPerCpu / 10;
  static constexpr uint32_t kUnlimited = 1'000'000 * kPerCpu;

  uint32_t thousandths = kUnlimited;

  // Parses "2", "0.5" or, as Kubernetes writes it, "500m".
  static Result<Cpus> parse(std::string_view text);
  std::string to_string() const;

  double count() const { return static_cast<double>(thousandths) / kPerCpu; }
  bool is_limited() const { return thousandths < kUnlimited; }
  auto operator<=>(const Cpus&) const = default;
};

}  // namespace spillway
