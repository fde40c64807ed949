#include "monitor/large_allocation.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "container/procfs.h"

namespace spillway::monitor {
namespace {

constexpr Duration kLongestPauseInACall = 3s;  // On a crowded host. The call's end shows sooner.
constexpr uint64_t kStatBlock = 512;

}  // namespace

bool LargeAllocation::is_under_way(const Cgroup& cgroup, const limits::Usage& usage, uint64_t large,
                                   Instant now) {
  const int64_t growth = std::min(usage.unmapped_shared - unmapped_shared_,
                                  usage.unfaulted_shared - unfaulted_shared_);
  const bool has_grown = growth > static_cast<int64_t>(kMiB);
  if (has_grown || growth < 0) {
    unmapped_shared_ = usage.unmapped_shared;
    unfaulted_shared_ = usage.unfaulted_shared;
  }
  if (has_grown) {
    grew_at_ = now;
  } else if (now - grew_at_ > kLongestPauseInACall) {
    files_.clear();
  }
  const auto has_large_call = [&] {
    return std::ranges::any_of(files_, [&](const auto& file) {
      return file.second.bytes >= file.second.bytes_before_call + large;
    });
  };
  if (has_grown || has_large_call()) {
    const Files earlier = std::exchange(files_, {});
    for (const pid_t process : cgroup.processes()) {
      read_files_of(process, earlier, has_grown ? growth : 0);
    }
  }
  return has_large_call();
}

void LargeAllocation::read_files_of(pid_t process, const Files& earlier, uint64_t growth) {
  for (const Path& descriptor : list_folder(proc_path(process, "fd")).value_or({})) {
    // This waits for no file server, as asking for the type of the file system would.
    struct statx status {};
    if (::statx(AT_FDCWD, descriptor.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) < 0 ||
        !S_ISREG(status.stx_mode) || status.stx_dev_major != 0) {
      continue;
    }
    const Files::key_type id{status.stx_dev_minor, status.stx_ino};
    const uint64_t bytes = status.stx_blocks * kStatBlock;
    File file{
        {status.stx_size, static_cast<uint64_t>(status.stx_ctime.tv_sec), status.stx_ctime.tv_nsec},
        bytes,
        bytes};
    if (const auto known = earlier.find(id);
        known != earlier.end() && known->second.size_and_time == file.size_and_time) {
      file.bytes_before_call = known->second.bytes_before_call;
    } else if (known == earlier.end() && std::max<uint64_t>(bytes, status.stx_size) >
                                             std::min<uint64_t>(bytes, status.stx_size) + kMiB) {
      // The next look may be too late. A file that is being appended to has as much as its size.
      file.bytes_before_call = minus_or_zero(bytes, growth);
    }
    files_[id] = file;
  }
}

}  // namespace spillway::monitor
