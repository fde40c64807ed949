#pragma once

#include "os/file.h"

namespace spillway {

// The containers that are given a swap allowance without asking: the setting `attach_under`.
struct AttachScope {
  enum class Pods : uint8_t { kNone, kGuaranteed, kBurstable, kAll };

  Path root;  // Those beneath this cgroup. Empty for none.
  Pods pods = Pods::kNone;

  bool empty() const { return root.empty() && pods == Pods::kNone; }
};

}  // namespace spillway
