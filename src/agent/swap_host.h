#pragma once

#include <functional>

#include "agent/config.h"

namespace spillway {

// The agent's hold on this host's swap.
class SwapHost {
 public:
  using Done = std::function<void(const Status&)>;

  // Calls `done` once the host has swap, or with the reason why it cannot, perhaps from inside.
  void need_swap(const Done& done) {
    const bool is_on = std::ranges::count(read_file("/proc/swaps").value_or(""), '\n') > 1;
    done(is_on ? Status() : failure("this host has no swap"));
  }
};

}  // namespace spillway
