#include "nri/notifier.h"

#include <spdlog/spdlog.h>

#include "container/cgroups/cgroup.h"
#include "control/client.h"

namespace spillway::nri {

AgentNotifier::AgentNotifier(Path agent_socket)
    : agent_socket_(std::move(agent_socket)),
      thread_(std::bind_front(&AgentNotifier::work, this)) {}

void AgentNotifier::tell(const StartedContainer& container) {
  const Result<Path> path = Cgroup::path_of(container.process);
  const Result<Cgroup> cgroup = path ? Cgroup::open(*path) : path.error();
  if (!cgroup) {
    return;  // It has ended.
  }
  const std::lock_guard lock(mutex_);
  untold_[cgroup->id()] = {.cgroup = *path,
                           .cgroup_id = cgroup->id(),
                           .pod = container.names,
                           .resident = container.resident};
  has_news_.notify_one();
}

void AgentNotifier::ask_for_swap() {
  const std::lock_guard lock(mutex_);
  wants_swap_ = true;
  has_news_.notify_one();
}

void AgentNotifier::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_news_.wait(lock, stop, [this] { return wants_swap_ || !untold_.empty(); }) &&
         !stop.stop_requested()) {
    auto requests = std::exchange(untold_, {});
    const bool asks_for_swap = std::exchange(wants_swap_, false);
    lock.unlock();
    if (asks_for_swap) {
      if (const Result<SwapIsOn> on = ask_agent<SwapIsOn>(agent_socket_, SwapRequest{}); !on) {
        spdlog::warn("a pod waits for swap: {}", on.error().message);
      }
    }
    std::erase_if(requests, [this](const auto& entry) { return is_done_with(entry.second); });
    if (!requests.empty()) {
      std::this_thread::sleep_for(kReconnectInterval);
    }
    lock.lock();
    untold_.merge(requests);
  }
}

bool AgentNotifier::is_done_with(const AttachRequest& request) const {
  if (::access(request.cgroup.c_str(), F_OK) != 0) {
    return true;
  }
  const Result<Attached> answer = ask_agent<Attached>(agent_socket_, request);
  if (answer) {
    return true;
  }
  const int code = answer.error().code;
  if (code == kAgentAway || code == kAgentSilent || code == kNotYet) {
    return false;
  }
  spdlog::warn("the agent does not watch {}: {}", request.cgroup.string(), answer.error().message);
  return true;
}

}  // namespace spillway::nri
