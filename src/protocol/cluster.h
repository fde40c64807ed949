#pragma once

#include <string>
#include <vector>

#include "base/size.h"

namespace spillway {

// What the hosts of a cluster prove to each other: any bytes, best 32 random ones or more.
// A borrower presents the first and a donor accepts all, so a secret is rotated in three passes
// over the hosts: append the new one, move it to the front, remove the old.
using ClusterSecrets = std::vector<std::string>;

// All hosts of a cluster should use one slab size, a multiple of kPageSize.
constexpr uint64_t kDefaultSlabSize = 32 * kMiB;
constexpr uint64_t kMaxSlabSize = 1 * kGiB;

}  // namespace spillway
