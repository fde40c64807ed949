#pragma once

#include <initializer_list>
#include <string_view>

#include "os/file.h"

namespace spillway::block {

// The folder in sysfs of a device such as /dev/loop0.
inline Path sysfs_folder_of(const Path& node) {
  return "/sys/block" / node.filename();
}

struct QueueSetting {
  std::string_view name;  // Of a file in the device's `queue` folder.
  uint64_t value;
};

// A request fails as a whole, so a lost page would take with it those that were merged with it.
constexpr QueueSetting kNoMerging{"nomerges", 2};

// Gives a device's queue the settings that all transports share, and then its own. It may wait
// until no request is in flight.
Status set_up_queue(const Path& node, std::initializer_list<QueueSetting> own);

}  // namespace spillway::block
