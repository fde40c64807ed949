#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "os/descriptors.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Shares out the pager's descriptors. An address space cannot do without two, and a helper takes
// six more. Some are kept for the watchdog, which has the same table, and some for the pager's
// passing needs. A thread that finds none waits (see DescriptorPatience), while one of this class's
// closes those of processes that have ended.
class DescriptorBudget {
 public:
  // Raises this process's limit, which children would inherit.
  explicit DescriptorBudget(SpaceRegistry& spaces);
  ~DescriptorBudget();

  // Whether a process may be given a helper. Half of all descriptors are kept for forks, unless
  // nothing can be evicted without that helper.
  static Status admit_helper(bool starved);

 private:
  enum class Call : uint8_t { kNone, kRelieve, kClose };

  std::atomic<Call> call_ = Call::kNone;
  std::thread thread_;
  std::optional<DescriptorPatience> patience_;
};

}  // namespace spillway::pager
