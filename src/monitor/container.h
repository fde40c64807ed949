#pragma once

#include <memory>

#include "limits/label.h"
#include "limits/meter.h"
#include "limits/stuck_watch.h"
#include "monitor/ended_job.h"
#include "monitor/large_allocation.h"
#include "monitor/limit_writer.h"
#include "monitor/wait_watch.h"
#include "policy/pressure.h"

namespace spillway::monitor {

// What holds for all containers during one round of looks.
struct HostState {
  Instant now;
  limits::HostSwap swap;
  bool has_swap = false;  // It is on, and is not being emptied.
};

struct ContainerOptions {
  bool lends_locally = false;
  std::function<bool()> has_swap;  // As in HostState, but at this very moment.
  std::function<bool()> is_swap_being_read;
};

// One paged container: reads its counters, and keeps its holds (see limits/holds.h) right. No call
// waits for swap, and calls must not overlap. Destroying it changes nothing.
class Container {
 public:
  // Without a label, it has opted in by its allowance.
  static Result<std::unique_ptr<Container>> open(const Path& path, const ContainerOptions& options);

  const Cgroup& cgroup() const { return cgroup_; }
  bool is_labelled() const { return is_labelled_; }
  bool has_margin() const { return has_margin_; }
  bool is_writing() const { return writer_.is_busy(); }
  Instant next_look() const { return next_look_; }

  // Returns false once the cgroup or its label has been removed.
  bool look(const HostState& host);

  // The most that it may hold of a local loan from now on.
  void grant(uint64_t bytes);

  // Its last call.
  void drop_margin();

  ContainerStatus status() const;
  policy::Pressure pressure() const { return pressure_; }

 private:
  Container(Cgroup cgroup, const ContainerOptions& options);

  void observe(const HostState& host);
  bool check_on_owner();
  bool end_orphaned_job();
  void judge_being_stuck(const HostState& host);
  uint64_t total() const;
  uint64_t rightful_loan() const;
  uint64_t resident_size(const HostState& host);
  void keep_holds(const HostState& host);
  void lift_holds(bool lifts_jobs_limit);
  void keep_margin(Instant now);
  void keep_version1_settings();
  void write_hold(uint64_t bytes, Instant now);
  void update_loan(const HostState& host);
  void update_figures(const HostState& host);

  const Cgroup cgroup_;
  const uint64_t id_;
  const ContainerOptions& options_;
  std::optional<limits::Meter> meter_;
  limits::Label label_;
  bool is_labelled_ = false;

  limits::Charges charges_;
  limits::Usage usage_;
  uint64_t limit_ = 0;
  bool is_limit_settled_ = true;  // No write was under way when it was read.
  uint64_t high_ = Cgroup::kUnlimited;
  uint64_t allowance_ = 0;
  pid_t process_ = 0;
  bool is_busy_ = false;
  bool is_full_ = false;

  LimitWriter writer_;
  uint64_t wanted_hold_ = 0;
  Instant excess_since_{};  // Over that hold, with no write of it.
  bool has_margin_ = false;
  bool is_lifted_ = false;
  std::optional<Instant> stuck_at_;  // Until its holds can come back.
  bool has_ended_ = false;           // Of a job whose `run` has gone.
  bool has_been_killed_ = false;
  EndedJob ended_job_;
  limits::StuckWatch stuck_;
  WaitWatch waits_;
  LargeAllocation large_allocation_;

  uint64_t granted_ = 0;
  LocalLoan loan_;
  Instant loan_needed_at_{};
  ContainerStats stats_;
  policy::Pressure pressure_;
  Instant next_look_{};
  Instant usage_read_at_{};
  Instant owner_checked_at_{};
};

}  // namespace spillway::monitor
