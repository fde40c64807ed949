#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "volume/protection.h"

namespace spillway::nri {

using Annotations = std::map<std::string, std::string>;

// What a pod's annotations ask for one of its containers.
struct Wishes {
  std::optional<bool> enabled;   // Nothing if they do not say.
  bool enabled_by_name = false;  // Otherwise it may be a sidecar, which has nothing to gain.
  uint64_t resident = 0;         // If set, the container's limit is its total.
  uint64_t total = 0;            // If set, its limit is the most that is resident.
  std::optional<Protection> protection;
  // A setting is given, but neither this container nor any other is enabled or disabled.
  bool lacks_enable = false;
};

// An annotation that ends in "/CONTAINER" is for that container alone, and outranks the plain one.
// One of ours that is misspelt, malformed or without effect is an error, since whoever wrote it
// relies on it.
Result<Wishes> read_wishes(const Annotations& annotations, std::string_view container);

}  // namespace spillway::nri
