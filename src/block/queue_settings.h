#pragma once

#include <string_view>

#include "os/file.h"

namespace spillway::block {

// The folder in sysfs of a device such as /dev/loop0.
inline Path sysfs_folder_of(const Path& node) {
  return "/sys/block" / node.filename();
}

// For most settings the kernel first waits, uninterruptibly, until no request is in flight. So the
// process that serves a device may call this only while the device can have none.
inline Status set_queue_setting(const Path& node, std::string_view name, std::string_view value) {
  return write_file(sysfs_folder_of(node) / "queue" / name, value);
}

}  // namespace spillway::block
