#pragma once

#include <string>
#include <vector>

#include "env/address.h"

namespace spillway {

// A name with one A or AAAA record for each host, and the port that they all listen on.
struct DnsName {
  std::string name;
  uint16_t port = 0;

  // Parses "spillway.example.com:7460".
  static Result<DnsName> parse(std::string_view text);

  // Asks the system's resolver, which may block. The addresses are sorted and distinct.
  Result<std::vector<Address>> resolve() const;
};

}  // namespace spillway
