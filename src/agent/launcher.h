#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "agent/config.h"
#include "control/messages.h"

namespace spillway {

// For a container that discovery has found, and that could not be paged.
constexpr Duration kRetryAttachAfter = 30s;

// A container may ask for a smaller total than the agent would give it, but not for a larger.
Status check_total(const AttachRequest& request, uint32_t total_multiple);

// Starts a `spillway attach` for each container that is to be paged. A pager needs nothing of its
// parent afterwards: it ends with its container, and runs on if the agent stops.
class Launcher {
 public:
  // Called once, when the pager is watching its container or has failed to.
  using Done = std::function<void(const Status&)>;

  Launcher(EventLoop& loop, const AgentConfig& config);

  // A pager that this agent has already started for the cgroup is told to let go first, so that
  // what a container asks for outranks the defaults that it may have been given a moment earlier.
  void launch(const AttachRequest& request, Done done);
  // Does nothing if the cgroup has a pager of this agent's, or has just failed to get one.
  void launch_if_new(const AttachRequest& request);
  // Stops the pager that this agent has started for the cgroup, if any. Of several callers that
  // wait for the same pager, only the last is answered.
  void let_go(const Path& cgroup, Done done);

 private:
  // Unlike its path, which a restarted container takes over.
  enum class CgroupId : uint64_t {};

  struct Order {
    AttachRequest request;
    Done done;
  };

  struct Child {
    Order order;
    pid_t pid = 0;
    Fd process;
    Fd output;
    std::unique_ptr<EventLoop::Watch> exit_watch;
    std::unique_ptr<EventLoop::Watch> output_watch;
    std::optional<Order> successor;
    Done on_exit;
  };

  static Result<CgroupId> identify(const Path& cgroup);
  void start(CgroupId id, Order order);
  Status spawn(CgroupId id, Child& child);
  void hear(Child& child);
  void reap(CgroupId id, pid_t pid);

  EventLoop& loop_;
  const std::vector<std::string> command_;  // What is the same for every container.
  const uint32_t total_multiple_;
  const Cpus pager_cpus_;
  std::map<CgroupId, Child> children_;
  // Pagers that have given up their cgroups to others, and have yet to exit.
  std::map<pid_t, Child> leaving_;
  std::map<CgroupId, Instant> retry_at_;
};

}  // namespace spillway
