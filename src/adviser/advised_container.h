#pragma once

#include "adviser/fallocate_watch.h"
#include "adviser/growth_brake.h"
#include "adviser/inner_limits.h"
#include "adviser/meter.h"
#include "adviser/page_in_watch.h"
#include "adviser/reclaimers.h"
#include "adviser/same_limit_watch.h"
#include "adviser/settings.h"
#include "adviser/tier_policy.h"
#include "policy/pressure.h"

namespace spillway::adviser {

struct HostOptions {
  bool compressed_tier = false;
  bool lends_locally = false;
  Path host_settings;              // The ledger of what turning swap on has changed.
  Path swap_off_pid;               // Locked while the swap is being turned off: see Homecoming.
  Path unreadable_mark;            // Exists while some page in swap is lost or out of reach.
  std::function<bool()> has_swap;  // Called on the adviser's thread.
};

// One container in the adviser's care: it reads the cgroup, asks the policy, and does as advised.
// No call waits for the swap device. Destroying it leaves the cgroup as it is, for the next agent.
// Calls must not overlap.
class AdvisedContainer {
 public:
  // Opens swap to the cgroup that `record` names. If that has a record already, what the earlier
  // one says of the cgroup's own settings carries over.
  static Result<std::unique_ptr<AdvisedContainer>> take_on(Record record, HostOptions host,
                                                           Reclaimers& reclaimers);
  // For a released record. It changes nothing while the container runs.
  static Result<std::unique_ptr<AdvisedContainer>> watch(Record record, HostOptions host,
                                                         Reclaimers& reclaimers);
  AdvisedContainer(const AdvisedContainer&) = delete;
  ~AdvisedContainer();

  uint64_t id() const { return id_; }
  bool is_released() const { return is_released_; }
  Instant next_look() const { return next_look_; }
  // Returns false once the cgroup or its record has been removed, and this object can go.
  bool look(Instant now, bool swap_is_nearly_full, bool is_kept_roomy = false);

  // The most that it may hold of a local loan from now on.
  void grant(uint64_t bytes);
  LocalLoan loan() const;
  TierUser tier_user() const;
  // Takes this much off its limit from the next look on. See Allowance.
  void withhold(uint64_t bytes) { withheld_ = bytes; }
  const Path& path() const { return cgroup_->path(); }
  ContainerStatus status() const;
  policy::Pressure pressure() const;

  // Gives the cgroup its own settings back. If that succeeds, only destroy this object.
  Status let_go();

 private:
  AdvisedContainer(std::shared_ptr<const Cgroup> cgroup, Meter meter, Record record,
                   HostOptions host, Reclaimers& reclaimers);

  Allowance allowance() const;
  void observe(Instant now, bool swap_is_nearly_full);
  bool may_page_out() const;
  void stop_holding();
  bool look_after_release(Instant now);
  bool check_on_owner();
  bool end_if_orphaned();
  void fit_pod() const;
  uint64_t rightful_loan() const { return std::max(granted_, locked_loan_); }
  void choose_locked_loan();
  bool is_slow_to_return_loan();
  void note_shortage();
  bool has_used_up_its_swap() const;
  bool has_room_to_end();
  void apply_brake();
  void drop_caches_once_frozen();
  void set_swap_closed(bool is_closed);
  void choose_excess();
  void notice_owners_limit();
  uint64_t least_swap_max() const;
  Status apply_settings();
  void choose_to_keep_owners_limit();
  uint64_t wanted_limit() const;
  void apply_limit();
  void note_imposed(uint64_t limit);
  void update_record();
  void carry_out_verdict();
  void kill(Verdict verdict);

  const std::shared_ptr<const Cgroup> cgroup_;
  const uint64_t id_;
  const Meter meter_;
  const HostOptions host_;
  Reclaimers& reclaimers_;
  Policy policy_;
  Record record_;
  ContainerStats saved_stats_;
  Settings settings_;  // As last read or written.
  GrowthBrake brake_;
  FallocateWatch fallocate_;
  PageInWatch page_ins_;
  InnerOomKiller inner_killer_;
  std::optional<SameLimitWatch> same_limit_;
  uint64_t granted_ = 0;
  uint64_t locked_loan_ =
      0;  // What it keeps of a loan, granted or not, for pages that cannot leave.
  uint64_t withheld_ = 0;
  uint64_t room_for_fallocate_ = 0;
  uint64_t room_to_end_ = 0;
  uint64_t excess_ = 0;         // What it may hold past its limit, so that a system call can end.
  std::future<void> lowering_;  // Valid while a reclaimer writes a limit.
  Observation seen_;
  Advice advice_;
  pid_t process_ = 0;
  bool is_released_ = false;
  bool has_ended_ = false;
  bool is_out_of_swap_ = false;
  bool has_dropped_caches_ = false;
  bool is_swap_closed_ = false;
  bool is_being_killed_ = false;
  bool is_coming_home_ = false;
  Instant next_look_{};
  Instant usage_read_at_{};
  Instant saved_at_{};
  Instant loan_in_order_at_ = monotonic_now();
  Instant owner_checked_at_{};
};

}  // namespace spillway::adviser
