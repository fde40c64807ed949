#pragma once

#include <vector>

#include "protocol/host_key.h"

namespace spillway {

// Stored by number.
enum class SlabState : uint8_t {
  kOpen,     // The only state in which it takes writes.
  kFilling,  // It is being copied from another donor. A restart releases it.
  kSealed,
  kBad,  // Condemned by its borrower.
};

// The clock of a slab that was found on disk without its header, as after a reboot.
constexpr uint64_t kLostClock = UINT64_MAX;
constexpr size_t kMaxCharterSize = 3584;
constexpr size_t kMaxNotesSize = 216;

// What other donors rely on, and so must last as long as the slab's bytes do.
struct SlabHeader {
  SlabState state = SlabState::kOpen;
  uint64_t clock = 0;              // The highest ticket that it has drawn or answered.
  PublicKey voucher{};             // The only host that may count on this copy. Zero if all may.
  std::vector<std::byte> charter;  // Empty if only its borrower moves it.
  std::vector<std::byte> notes;    // What else is known of its stripe.
};

}  // namespace spillway
