#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace spillway {

// Every `data` pages are stored with `spare` more, each on another host, and any `data` of them
// give back the rest. With one data page, the spares are plain copies.
struct Protection {
  static constexpr unsigned kMaxWidth = 16;

  unsigned data = 1;
  unsigned spare = 1;

  // Parses "2" or "3" (copies), or "k+m", such as "4+2".
  static Result<Protection> parse(std::string_view text);
  std::string to_string() const;

  unsigned width() const { return data + spare; }
  bool is_coded() const { return data > 1; }

  bool operator==(const Protection&) const = default;
};

}  // namespace spillway
