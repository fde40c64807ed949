#include "monitor/large_allocation.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "container/procfs.h"

namespace spillway::monitor {
namespace {

constexpr Duration kLongestPauseInACall = 3s;  // On a crowded host. The call's end shows sooner.
constexpr Duration kTimeToShowACaller = 1ms;
constexpr uint64_t kStatBlock = 512;
// A thread helps to fill a file through a mapping if it has faulted for one page in this many.
constexpr uint64_t kMostPagesForEachFault = 64;

}  // namespace

bool LargeAllocation::is_under_way(const Cgroup& cgroup, const limits::Usage& usage, uint64_t large,
                                   Instant now) {
  const int64_t growth = usage.unmapped_shared - unmapped_shared_;
  const bool has_grown = growth > static_cast<int64_t>(kMiB);
  if (has_grown || growth < 0) {
    unmapped_shared_ = usage.unmapped_shared;
  }
  if (has_grown) {
    grew_at_ = now;
  } else if (now - grew_at_ > kLongestPauseInACall) {
    files_.clear();
    faults_.clear();
  }
  const auto has_large_gain = [&](bool with_caller) {
    return std::ranges::any_of(files_, [&](const auto& each) {
      const File& file = each.second;
      return file.bytes >= file.bytes_before_call + large && file.has_caller == with_caller;
    });
  };
  if (has_grown || has_large_gain(/*with_caller=*/true) || has_large_gain(/*with_caller=*/false)) {
    read_files(cgroup, has_grown ? growth : 0);
  }
  if (has_grown && has_large_gain(/*with_caller=*/false)) {
    std::this_thread::sleep_for(kTimeToShowACaller);  // The next look may be too late.
    read_files(cgroup, 0);
  }
  return has_large_gain(/*with_caller=*/true);
}

void LargeAllocation::read_files(const Cgroup& cgroup, uint64_t growth) {
  const Files earlier_files = std::exchange(files_, {});
  const Faults earlier_faults = std::exchange(faults_, {});
  for (const pid_t process : cgroup.processes()) {
    std::optional<uint64_t> fewest;
    for (const Path& descriptor : list_folder(proc_path(process, "fd")).value_or({})) {
      File* file = read_file(descriptor, earlier_files, growth);
      if (file != nullptr && (file->is_sparse || file->bytes > file->bytes_before_call)) {
        fewest = fewest ? *fewest : read_fewest_faults(process, earlier_faults);
        file->fewest_faults = std::min(file->fewest_faults, *fewest);
      }
    }
  }
  for (auto& [id, file] : files_) {
    if (file.fewest_faults == kNoBusyThread ||
        (file.gain != 0 && file.fewest_faults * kMostPagesForEachFault * kPageSize >= file.gain)) {
      file.bytes_before_call = file.bytes;
      file.has_caller = false;
    } else if (file.gain != 0) {
      file.has_caller = true;
    }
  }
}

// Gives its entry in files_, or null if it is of another kind.
LargeAllocation::File* LargeAllocation::read_file(const Path& descriptor, const Files& earlier,
                                                  uint64_t growth) {
  // This waits for no file server, as asking for the type of the file system would.
  struct statx status {};
  if (::statx(AT_FDCWD, descriptor.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) < 0 ||
      !S_ISREG(status.stx_mode) || status.stx_dev_major != 0) {
    return nullptr;
  }
  const FileId id{status.stx_dev_minor, status.stx_ino};
  const uint64_t bytes = status.stx_blocks * kStatBlock;
  const uint64_t size = status.stx_size;
  File file{.size_and_time = {size, static_cast<uint64_t>(status.stx_ctime.tv_sec),
                              status.stx_ctime.tv_nsec},
            .bytes_before_call = bytes,
            .bytes = bytes,
            .is_sparse = std::max(bytes, size) > std::min(bytes, size) + kMiB};
  if (const auto known = earlier.find(id);
      known != earlier.end() && known->second.size_and_time == file.size_and_time) {
    file.bytes_before_call = known->second.bytes_before_call;
    file.has_caller = known->second.has_caller;
    file.gain = minus_or_zero(bytes, known->second.bytes);
  } else if (known == earlier.end() && file.is_sparse) {
    // A call may be far along by now. A file that is being appended to has as much as its size.
    file.bytes_before_call = minus_or_zero(bytes, growth);
  }
  return &files_.try_emplace(id, file).first->second;
}

// Of those of its threads that could be in the call, which never sleeps interruptibly.
uint64_t LargeAllocation::read_fewest_faults(pid_t process, const Faults& earlier) {
  uint64_t fewest = kNoBusyThread;
  for (const pid_t thread : threads_of(process)) {
    const TaskStat stat = thread_stat(thread).value_or(TaskStat());
    faults_[thread] = stat.faults;
    if (stat.state == 'R' || stat.state == 'D') {
      const auto known = earlier.find(thread);
      fewest =
          std::min(fewest, known == earlier.end() ? 0 : minus_or_zero(stat.faults, known->second));
    }
  }
  return fewest;
}

}  // namespace spillway::monitor
