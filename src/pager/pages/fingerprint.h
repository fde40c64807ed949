#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace spillway::pager {

// Tells whether a page has changed since it was paged in, so that it need not be paged out again.
// It is a universal hash under a key that never leaves this process: whatever two different pages
// hold, their fingerprints agree with a probability of at most 2^-126.
using Fingerprint = std::array<uint64_t, 2>;

// Thread-safe.
Fingerprint fingerprint_of(const std::byte* page);
// What that does on a processor without VPCLMULQDQ.
Fingerprint portable_fingerprint_of(const std::byte* page);

bool is_all_zeros(const std::byte* page);

}  // namespace spillway::pager
