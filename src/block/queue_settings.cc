#include "block/queue_settings.h"

#include "os/run_to_end.h"

namespace spillway::block {
namespace {

// Writeback throttling keeps some tags from writes, so reads and discards find one while writes
// wait for room. This latency target is never missed, so it throttles no further than that.
constexpr uint64_t kWritebackTargetMicroseconds = 1'000'000'000;

}  // namespace

// Not even SIGKILL ends the kernel's wait for the requests in flight. A thread of ours would keep a
// killed server from ever exiting, so another process does the writing.
Status set_up_queue(const Path& node, std::initializer_list<QueueSetting> own) {
  std::string script = fmt::format("cd {}/queue; echo none >scheduler; echo {} >wbt_lat_usec",
                                   sysfs_folder_of(node).string(), kWritebackTargetMicroseconds);
  for (const auto& [name, value] : own) {
    script += fmt::format("; echo {} >{}", value, name);
  }
  return run_to_end({"/bin/sh", "-e", "-c", script});
}

}  // namespace spillway::block
