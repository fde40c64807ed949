#include "block/queue_settings.h"

#include <unistd.h>

#include "base/text.h"
#include "os/run_to_end.h"

namespace spillway::block {
namespace {

// Writeback throttling keeps some tags from writes, so reads and discards find one while writes
// wait for room. This latency target is never missed, so it throttles no further than that.
constexpr uint64_t kWritebackTargetMicroseconds = 1'000'000'000;

// Not even SIGKILL ends the kernel's wait for the requests in flight. A thread of ours would keep a
// killed server from ever exiting, so another process does the writing.
Status run_in_queue_folder(const Path& node, std::string_view script) {
  return run_to_end({"/bin/sh", "-e", "-c",
                     fmt::format("cd {}/queue; {}", sysfs_folder_of(node).string(), script)});
}

std::string command_for_merging(bool merges) {
  return fmt::format("echo {} >nomerges", merges ? 0 : 2);
}

}  // namespace

Status set_up_queue(const Path& node, uint32_t request_bytes,
                    std::initializer_list<QueueSetting> own) {
  CHECK(request_bytes >= kPageSize && request_bytes <= kMaxRequestBytes);
  // A driver's option may have given it more tags, or fewer. The kernel refuses to add any.
  std::string script = fmt::format(
      "echo none >scheduler; read tags <nr_requests; [ $tags -le {0} ] || echo {0} >nr_requests; "
      "echo {1} >max_sectors_kb; {2}",
      kMaxRequests, request_bytes / kKiB, command_for_merging(false));
  for (const auto& [name, value] : own) {
    script += fmt::format("; echo {} >{}", value, name);
  }
  TRY(run_in_queue_folder(node, script));
  const Status throttled =
      run_in_queue_folder(node, fmt::format("echo {} >wbt_lat_usec", kWritebackTargetMicroseconds));
  return throttled ? throttled
                   : throttled.error().within("the kernel must be built with CONFIG_BLK_WBT");
}

Status set_merging(const Path& node, bool merges) {
  return run_in_queue_folder(node, command_for_merging(merges));
}

uint64_t queue_capacity_of(const Path& node) {
  const Path queue = sysfs_folder_of(node) / "queue";
  return to_number(read_file(queue / "nr_requests").value_or("0")) *
         to_number(read_file(queue / "max_sectors_kb").value_or("0")) * kKiB;
}

// Only a disk that has `mq` has a queue of requests to throttle.
bool lacks_writeback_throttling() {
  return std::ranges::any_of(list_folder("/sys/block").value_or({}), [](const Path& disk) {
    const auto has = [&disk](const char* file) {
      return ::access((disk / file).c_str(), F_OK) == 0;
    };
    return !has("queue/wbt_lat_usec") && has("mq");
  });
}

}  // namespace spillway::block
