#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "control/messages.h"
#include "nri/plugin.h"

namespace spillway::nri {

// Tells the agent the names and resident sizes of containers that have started. It has a thread of
// its own, so that an agent which is away or paused holds up no container, and hears of it later.
class AgentNotifier {
 public:
  explicit AgentNotifier(Path agent_socket);

  void tell(const StartedContainer& container);
  // Asks once. An agent that is away turns swap on when it starts.
  void ask_for_swap();

 private:
  void work(const std::stop_token& stop);
  bool is_done_with(const AttachRequest& request) const;

  const Path agent_socket_;
  std::mutex mutex_;
  std::condition_variable_any has_news_;
  std::map<uint64_t, AttachRequest> untold_;  // By the ids of their cgroups.
  bool wants_swap_ = false;
  std::jthread thread_;
};

}  // namespace spillway::nri
