#pragma once

#include <span>
#include <string_view>

#include "os/fd.h"

namespace spillway::swap {

// Reads a file of /proc afresh, and allocates nothing. Of one that does not fit the buffer, it
// gives the end, at least half a buffer long. Empty if a read fails.
std::string_view read_end_of(const Fd& file, std::span<char> buffer);

}  // namespace spillway::swap
