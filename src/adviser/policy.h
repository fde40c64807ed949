#pragma once

#include <algorithm>
#include <optional>

#include "adviser/usage.h"
#include "base/clock.h"

namespace spillway::adviser {

// Between looks at a container that is changing fast.
constexpr Duration kBusyInterval = 1ms;
// How far cgroup v2 may let a container grow on while it waits, before it is frozen.
constexpr uint64_t kMostCreep = 8 * kMiB;

// What one container may have, in bytes.
struct Allowance {
  uint64_t limit = 0;  // To keep resident.
  uint64_t loan = 0;   // The same, on top of that.
  uint64_t total = 0;
  uint64_t withheld = 0;  // Of the limit, for compressed pages that the kernel charges to nobody.

  uint64_t resident() const {
    return round_down(std::min(limit + loan, total) - std::min(withheld, limit / 2), kPageSize);
  }
  // On cgroup v2 the kernel slows the container down from here on, so as not to kill it further up.
  uint64_t throttle_from() const;
};

// How far above the total the kernel itself stops a container. That is for while no agent runs.
uint64_t backstop_for(uint64_t total);

// Whether a container with this limit, that uses `kept`, is safe for now with cgroup v2's
// memory.max at the limit itself. One whose memory.max `is_raised` must have shrunk well below the
// limit.
bool is_safe_at_own_limit(uint64_t limit, uint64_t kept, bool is_raised);

struct Observation {
  Instant now;
  Charges charges;
  Usage usage;  // It may be some milliseconds older.
  bool swap_is_nearly_full = false;
  bool is_kept_roomy = false;  // By policy::Eviction, whose choice is better than the kernel's.
};

enum class Verdict : uint8_t { kLive, kPastTotal, kCannotBePaged };

struct Advice {
  Verdict verdict = Verdict::kLive;
  bool is_full = false;     // Even without page cache.
  unsigned reclaimers = 0;  // How many threads should be reclaiming from it.
  // How far to raise the limit at which cgroup v2 kills, because no pages are leaving.
  uint64_t overdraft = 0;
  bool waiting = false;    // It has been held at its limit for so long that people should be told.
  bool has_crept = false;  // Cgroup v2's throttle has let it grow on meanwhile, past its limit.
  uint64_t wanted_loan = 0;
  Duration next_look{};
};

// Decides what to do about one container from a series of readings. It makes no system call.
// docs/adviser.md gives the rules, and journal/reclaim-ahead.md the measurements behind them.
class Policy {
 public:
  // The kernel's counts can be off by a batch of pages for each of the host's `cpus`.
  Policy(int cgroup_version, unsigned cpus) : cgroup_version_(cgroup_version), cpus_(cpus) {}

  Advice advise(const Allowance& allowance, const Observation& seen);

 private:
  uint64_t room(const Allowance& allowance) const;
  void follow_demand(const Observation& seen);
  uint64_t headroom(const Allowance& allowance) const;
  unsigned count_reclaimers(const Allowance& allowance, const Charges& charges);
  Duration time_stuck(const Allowance& allowance, const Observation& seen);
  Duration time_without_progress(const Allowance& allowance, const Observation& seen);
  bool has_crept(const Allowance& allowance, uint64_t resident, bool is_waiting);
  uint64_t overdraft(const Allowance& allowance, const Observation& seen, Duration stuck) const;
  Duration time_caches_have_resisted(const Allowance& allowance, const Observation& seen);
  bool is_past_total(const Allowance& allowance, uint64_t bytes) const;
  Verdict judge(const Allowance& allowance, const Observation& seen, Duration stuck);
  uint64_t choose_loan(const Allowance& allowance, const Observation& seen);

  const int cgroup_version_;
  const unsigned cpus_;

  double demand_ = 0;  // Bytes a second that it has lately allocated or paged in.
  std::optional<Observation> demand_measured_from_;
  bool is_reclaiming_ = false;
  std::optional<Instant> stuck_since_;
  Instant last_stuck_{};
  Observation last_progress_;
  std::optional<uint64_t> least_while_waiting_;  // Resident bytes.
  bool has_crept_ = false;
  std::optional<Instant> past_total_since_;
  std::optional<Instant> caches_resist_since_;
  uint64_t most_droppable_ = 0;  // Since then.
  uint64_t wanted_loan_ = 0;
  Instant loan_needed_at_{};
};

}  // namespace spillway::adviser
