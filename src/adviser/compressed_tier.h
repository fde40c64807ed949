#pragma once

#include <optional>

#include "adviser/tier_policy.h"
#include "base/clock.h"
#include "os/kernel_settings.h"

namespace spillway::adviser {

// Runs the host's zswap as a tier in front of the swap device: see docs/compressed-tier.md. Calls
// must not overlap.
class CompressedTier {
 public:
  // For turning swap on. It closes zswap and enters it in the ledger, which is what lets a
  // CompressedTier touch it. Does nothing if this kernel's zswap cannot be drained.
  static void claim_zswap(const KernelSettings& ledger);

  CompressedTier(Path ledger, bool may_open) : ledger_(std::move(ledger)), may_open_(may_open) {}
  CompressedTier(const CompressedTier&) = delete;
  ~CompressedTier() { enter(TierState::kClosed, 0); }

  // Fails, with the remedy, if a zswap that is not ours would keep pages beyond a container's
  // limit.
  Status check_accounting(const Path& cgroup) const;

  bool is_due(Instant now) const { return now >= due_at_; }
  // Opens, closes or drains the tier. Cgroup v1 charges the pool to nobody, so there this sets each
  // user's `compressed`, and the caller must take that off the container's limit.
  void steer(Instant now, std::span<TierUser> users);

 private:
  bool is_claimed() const;
  void enter(TierState state, uint64_t room);

  const KernelSettings ledger_;
  const bool may_open_;
  TierPolicy policy_;
  std::optional<std::pair<TierState, uint64_t>> written_;  // With the pool's share of the host.
  Instant due_at_{};
};

}  // namespace spillway::adviser
