#pragma once

#include <thread>

#include "limits/label.h"
#include "limits/meter.h"
#include "limits/stuck_watch.h"

namespace spillway::engine {

// Decides from a series of readings whether `run` must kill its job. It makes no system call.
class JobJudge {
 public:
  enum class Verdict : uint8_t { kLive, kPastTotal, kCannotBePaged };

  // The kernel's counts can be off by a batch of pages for each of the host's `cpus`.
  JobJudge(uint64_t resident, uint64_t total, unsigned cpus);

  Verdict judge(const limits::StuckWatch::Reading& reading);

 private:
  const uint64_t resident_;
  const uint64_t most_;
  limits::StuckWatch stuck_;
  std::optional<Instant> past_total_since_;
};

// What `run` does while its job runs, on a thread of its own: it counts for the report, and kills
// the whole job when it passes its total. That needs no agent.
class Supervision {
 public:
  struct Findings {
    ContainerStats stats;
    std::string kill_reason;  // Empty unless it has killed the job.
    bool killed_past_total = false;
  };

  // The cgroup and the meter must outlive this.
  Supervision(const Cgroup& cgroup, const limits::Meter& meter, limits::Label label);

  // Call it once the job has ended.
  Findings finish();

 private:
  Duration look();

  const Cgroup& cgroup_;
  const limits::Meter& meter_;
  const limits::Label label_;
  JobJudge judge_;
  limits::StuckWatch::Reading seen_;
  Instant usage_read_at_{};
  Findings findings_;
  std::jthread thread_;
};

}  // namespace spillway::engine
