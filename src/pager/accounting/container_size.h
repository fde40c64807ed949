#pragma once

#include <algorithm>
#include <atomic>
#include <functional>

#include "base/local_loan.h"
#include "base/size.h"
#include "engine/sizes.h"

namespace spillway::pager {

struct SizeOptions {
  engine::Sizes sizes;
  LocalLender* lender = nullptr;  // Null if the host makes no local loans.
  // Set for a container of a pod: its cgroup's limit stays this far below the configured one,
  // whatever the loan.
  uint64_t margin = 0;
  // Told each configured limit, if the pager may put another in its place. It must not block.
  std::function<void(uint64_t)> on_configured;
};

// How much a container may keep resident, and how much it may use in all. Both follow from its
// configured limit: the last that somebody other than the pager gave its cgroup. Thread-safe.
class ContainerSize {
 public:
  ContainerSize(SizeOptions options, uint64_t configured) : options_(std::move(options)) {
    set_configured(configured);
  }

  void set_configured(uint64_t bytes) {
    configured_ = bytes;
    if (options_.on_configured &&
        (options_.sizes.resident != 0 || options_.lender != nullptr || options_.margin != 0)) {
      options_.on_configured(bytes);
    }
  }
  void set_granted(uint64_t bytes) { granted_ = bytes; }
  // The most that its pod has room for. See PodRoom.
  void set_pod_room(uint64_t bytes) { pod_room_ = bytes; }
  // While the pager is letting go, the container may keep its configured limit resident.
  void set_letting_go(bool letting_go) { letting_go_ = letting_go; }

  uint64_t configured() const { return configured_; }
  LocalLender* lender() const { return options_.lender; }
  bool is_in_pod() const { return options_.margin != 0; }
  bool configured_is_total() const { return options_.sizes.resident != 0; }
  bool has_total() const { return options_.sizes.has_total(); }

  uint64_t total() const { return options_.sizes.total_for(configured_); }
  // Without a loan.
  uint64_t resident() const {
    return letting_go_ ? configured() : options_.sizes.resident_for(configured_);
  }
  // What the cgroup's limit should be now.
  uint64_t allowed() const {
    return round_down(std::min({resident() + granted_, total(), ceiling()}), kPageSize);
  }

 private:
  uint64_t ceiling() const {
    const uint64_t limit = std::min(configured_.load(), pod_room_.load());
    const bool applies = options_.margin != 0 && !letting_go_ && limit < Cgroup::kUnlimited;
    return applies ? limit - std::min(options_.margin, limit / 2) : Cgroup::kUnlimited;
  }

  const SizeOptions options_;
  std::atomic<uint64_t> configured_ = 0;
  std::atomic<uint64_t> granted_ = 0;
  std::atomic<uint64_t> pod_room_ = Cgroup::kUnlimited;
  std::atomic<bool> letting_go_ = false;
};

}  // namespace spillway::pager
