#pragma once

#include <optional>

#include "policy/eviction/advice.h"
#include "policy/eviction/region_history.h"

namespace spillway::policy {

struct Victim {
  Advice advice;
  // Its likely rest, weighted by how cheaply it leaves and comes back.
  Duration worth{};
};

// The best part of a region to page out, if it has any.
std::optional<Victim> choose_victim(RegionId id, const RegionSample& sample,
                                    const RegionHistory& history, bool may_join, Instant now);

}  // namespace spillway::policy
