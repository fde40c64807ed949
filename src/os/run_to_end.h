#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace spillway {

// Starts a program as spawn_independent() does, without output, and waits for it. Fails unless its
// status is zero.
Status run_to_end(const std::vector<std::string>& words);
}  // namespace spillway
