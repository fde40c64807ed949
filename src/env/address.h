#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace spillway {

// An IP address and a TCP port. IPv4 is held in its IPv6-mapped form.
struct Address {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;

  static Address ipv4(uint32_t ip, uint16_t port);
  // Parses "10.0.0.1:7000" or "[::1]:7000". Names are not resolved.
  static Result<Address> parse(std::string_view text);

  bool is_ipv4() const;
  // Whether it is 0.0.0.0 or [::], which to a listener means every address of its host.
  bool is_wildcard() const;
  std::string to_string() const;

  auto operator<=>(const Address&) const = default;
};

// Where a process runs. Host names are unique within a cluster.
struct Site {
  std::string host;
  std::string rack;
  std::string zone;  // Racks that fail together. Empty if it is not known.

  bool operator==(const Site&) const = default;
};

}  // namespace spillway
