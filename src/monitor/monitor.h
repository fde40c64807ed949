#pragma once

#include <mutex>
#include <thread>

#include "base/guarded.h"
#include "container/cgroups/cgroup_files.h"
#include "monitor/admission.h"
#include "monitor/container.h"
#include "monitor/finder.h"
#include "monitor/margin_dropper.h"
#include "monitor/migration.h"
#include "os/event_loop.h"
#include "policy/eviction/eviction.h"
#include "policy/readahead/read_ahead.h"

namespace spillway::monitor {

// Watches a host's paged containers, keeps their holds right, and tells the policy of them: see
// docs/paging.md. The kernel moves the pages, enforces the limits and kills, so the containers run
// on without this.
//
// It has threads of its own, and no call waits for them. Calls and callbacks belong to the loop,
// which must outlive this object and not turn after it.
class Monitor {
 public:
  struct Options {
    Path agent_socket;
    ContainerOptions containers;
    Finder::Options finder;
    Path unreadable_mark;  // Exists while some page in swap is lost or out of reach.
  };

  using Done = std::function<void(const Status&)>;

  // Told of each change in a container's local loan, and given nothing when the container has gone.
  using LoanListener =
      std::function<void(uint64_t id, const std::string& name, std::optional<LocalLoan>)>;

  // Takes up the containers that an earlier agent with this socket had.
  Monitor(EventLoop& loop, Options options, LoanListener on_loan);
  Monitor(const Monitor&) = delete;
  ~Monitor();

  // The host must have swap.
  void admit(Admission admission, Done done);
  void let_go(const Path& cgroup, Done done);
  void grant(uint64_t id, uint64_t loan_bytes);

  // Those that have processes, as they were at most some tens of milliseconds ago.
  std::vector<ContainerStatus> containers() const { return published_.load(); }

 private:
  using Containers = std::map<uint64_t, std::unique_ptr<Container>>;

  void post(std::function<void()> task);

  // These belong to the thread.
  void work();
  void sleep_until(Instant time);
  Status opt_in(const Admission& admission);
  Status opt_out(const Path& path);
  Status take_up(const Path& cgroup);
  Containers::iterator drop(Containers::iterator container);
  void read_host_state();
  void follow_allowances();
  Instant look_at_those_due();
  void publish();

  EventLoop& loop_;
  const Options options_;
  const LoanListener on_loan_;

  const bool is_version2_ = host_has_cgroup_v2();
  HostState host_;
  Instant host_read_at_{};
  std::optional<Finder> finder_;  // On cgroup v2, once the host has had swap.
  MarginDropper margin_dropper_;
  Migration migration_;
  policy::ReadAhead read_ahead_;
  policy::Eviction eviction_;
  Containers containers_;
  std::map<uint64_t, LocalLoan> reported_loans_;
  Guarded<std::vector<ContainerStatus>> published_;

  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
  const Fd posted_;        // An eventfd.
  bool stopping_ = false;  // Set by a task.
  std::thread thread_;
};

}  // namespace spillway::monitor
