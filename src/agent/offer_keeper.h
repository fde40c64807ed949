#pragma once

#include <functional>
#include <memory>

#include "agent/governor.h"
#include "agent/lasting_memory.h"
#include "agent/local_loans.h"
#include "donor/donor.h"
#include "os/process_favour.h"
#include "os/starvation_guard.h"

namespace spillway {

// Keeps the donor's offer at the lesser of what the operator allows and what the host can afford,
// and reclaims when the host runs short. What the host can afford is shared with the loans to its
// own containers: each side can have half, and whatever the other leaves.
class OfferKeeper {
 public:
  using Reclaimed = std::function<void(const Result<ReclaimReport>&)>;

  // `cgroup` is as for read_memory(). The donor must outlive this, and not be turned after it.
  OfferKeeper(Clock& clock, Donor& donor, LocalLoans& loans, const Governor::Settings& settings,
              Path cgroup);

  // The operator's three commands. The last two lower the allowance until the next lend().
  void lend(uint64_t bytes);
  void reclaim(uint64_t bytes, Reclaimed done);
  void drain();

  // While suspended, the donor lends nothing, whatever is allowed, and its volumes move away.
  void set_suspended(bool suspended);

  bool is_draining() const { return draining_; }

 private:
  void check_memory();
  void start_reclaim(uint64_t bytes, std::function<void(const ReclaimReport&)> done);
  void share_affordable(uint64_t bytes);
  uint64_t due_offer() const {
    return suspended_ ? 0 : std::min({allowed_, affordable_, ceiling_});
  }
  void update_offer();

  Clock& clock_;
  Donor& donor_;
  LocalLoans& loans_;
  Governor governor_;
  Path cgroup_;
  uint64_t allowed_;
  uint64_t ceiling_ = lendable_within_own_cgroup();
  uint64_t affordable_ = UINT64_MAX;  // For the donor.
  unsigned reclaims_running_ = 0;
  std::optional<ProcessFavour> favour_;  // Meanwhile: a host that is short of memory is busy too.
  StarvationGuard guard_{clock_};        // So that it hears of the need in time.
  bool draining_ = false;
  bool suspended_ = false;
  bool blind_ = false;
  std::unique_ptr<Timer> check_;
};

}  // namespace spillway
