#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "agent/swap_fitness.h"
#include "os/event_loop.h"
#include "swap/descriptor_keeper.h"
#include "swap/settings.h"

namespace spillway {

// The agent's hold on this host's swap. It has `spillway swap on` and `spillway swap recover` do
// all that blocks. The swap stays on when this is destroyed, so that the agent can be restarted.
class SwapHost {
 public:
  using Done = std::function<void(const Status&)>;

  // Recovers a swap that has lost its server: anybody's now, and from then on this host's. If this
  // host's is on, its server is replaced by this program. The loop and `fitness` must outlive this.
  SwapHost(EventLoop& loop, swap::Settings settings, const SwapFitness& fitness);

  // Calls `done` once the host has swap, or with the reason why it cannot, perhaps from inside.
  void need_swap(Done done);

  // Any thread may call these. A swap that is on takes no pages while a renewal empties all areas.
  bool is_on() const;
  bool takes_pages() const;
  // Areas that go off, other than by a `spillway swap off` that succeeds, are turned on again.
  void keep_on_while(std::function<bool()> is_needed) { is_needed_ = std::move(is_needed); }

  // As swap::renew_areas().
  void renew(Done done) { run(renewing_, {"renew"}, std::move(done)); }
  bool is_renewing() const { return renewing_.pid != 0; }
  void stop_renewing() const;

  // What this host's swap was made with, or would be.
  swap::Settings in_force() const;
  uint32_t areas() const { return in_force().areas; }
  // The settings of `wanted` that cannot apply until the swap has been turned off.
  std::vector<std::string> holds_back(const swap::Settings& wanted) const;

  // False while the swap is off, or is another host's.
  bool lacks_server() const;
  bool lacks_standby() const;

 private:
  struct Command {
    pid_t pid = 0;
    Fd process;
    Fd output;
    std::unique_ptr<EventLoop::Watch> exit_watch;
    std::vector<Done> waiters;
  };

  bool is_ours() const;  // Whether the machine has a swap that was made for this agent.
  void turn_on(Done done);
  void turn_off_if_unfit_and_unused();
  bool needs_recovery() const;
  void check_server();
  void keep_descriptors();
  void run(Command& command, std::vector<std::string> arguments, Done done);
  Status spawn(Command& command, std::vector<std::string> arguments);
  static void finish(Command& command, const Status& status);

  EventLoop& loop_;
  const swap::Settings settings_;
  const SwapFitness& fitness_;
  const std::string program_;
  mutable std::atomic<bool> was_ours_ = false;  // When the swap's settings could last be read.
  swap::DescriptorKeeper keeper_;
  std::function<bool()> is_needed_ = [] { return false; };
  Command turning_on_;
  Command turning_off_;
  Instant next_use_check_;  // At first, not before an earlier agent's containers have been found.
  std::string obstacle_;    // Why the last attempt to turn swap on was not made.
  Instant next_fitness_check_{};
  Command recovering_;
  Command renewing_;
  std::unique_ptr<Timer> server_check_;
};

}  // namespace spillway
