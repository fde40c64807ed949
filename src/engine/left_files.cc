#include "engine/left_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <set>

#include "base/clock.h"
#include "base/size.h"
#include "base/text.h"
#include "container/procfs.h"
#include "container/tmpfs_files.h"

namespace spillway::engine {
namespace {

constexpr uint64_t kOthersBytesPerOwn = 8;
constexpr Duration kLongestSearch = 10s;

// Only its data: the holes of a sparse one could take for ever.
void read_all_data(const Fd& file) {
  std::vector<char> scratch(kMiB);
  for (off_t at = 0; (at = ::lseek(file.get(), at, SEEK_DATA)) >= 0; at += kMiB) {
    read_at(file, scratch.data(), scratch.size(), at);
  }
}

class FileSearch {
 public:
  explicit FileSearch(uint64_t most_bytes)
      : most_bytes_(most_bytes), budget_(kOthersBytesPerOwn * most_bytes) {}

  void visit_process(pid_t process) {
    const std::optional<pid_t> thread = live_thread_of(process);
    if (!thread) {
      return;
    }
    for (const Path& file : paths_in(possible_open_tmpfs_files(*thread))) {
      note(visit_file(file));
    }
    for (const Path& mount : paths_in(tmpfs_mounts(*thread))) {
      visit_mount(mount);
    }
  }

  const Status& outcome() const { return outcome_; }

 private:
  // What has gone meanwhile has no pages.
  void note(const Status& status) {
    if (outcome_ && !status && status.error().code != ENOENT && status.error().code != ESRCH) {
      outcome_ = status;
    }
  }

  std::vector<Path> paths_in(const Result<std::vector<Path>>& listing) {
    note(listing ? Status() : listing.error());
    return listing.value_or({});
  }

  void visit_mount(const Path& mount) {
    struct stat top {};
    if (::stat(mount.c_str(), &top) != 0 || !mounts_.emplace(top.st_dev, top.st_ino).second) {
      return;
    }
    for (std::vector<Path> left = {mount}; !left.empty();) {
      const Path path = std::move(left.back());
      left.pop_back();
      if (monotonic_now() > deadline_) {
        return note(failure("not every tmpfs could be searched in {} s", kLongestSearch / 1s));
      }
      struct statx entry {};
      const int flags = AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT;
      if (::statx(AT_FDCWD, path.c_str(), flags, STATX_TYPE, &entry) != 0 ||
          makedev(entry.stx_dev_major, entry.stx_dev_minor) != top.st_dev) {
        continue;
      }
      if (S_ISDIR(entry.stx_mode)) {
        std::ranges::move(paths_in(list_folder(path)), std::back_inserter(left));
      } else if (S_ISREG(entry.stx_mode)) {
        note(visit_file(path));
      }
    }
  }

  Status visit_file(const Path& path) {
    TRY_ASSIGN(const Fd file, open_tmpfs_file(path));
    if (!file) {
      return {};
    }
    TRY_ASSIGN(uint64_t out, bytes_in_swap(file));
    if (out != 0 && out <= std::min(most_bytes_, budget_)) {
      budget_ -= out;
      read_all_data(file);
      TRY_ASSIGN(out, bytes_in_swap(file));
    }
    return out == 0 ? Status()
                    : failure("{} has {} there", printable(path.string()), format_size(out));
  }

  const uint64_t most_bytes_;
  uint64_t budget_;
  const Instant deadline_ = monotonic_now() + kLongestSearch;
  std::set<std::pair<dev_t, ino_t>> mounts_;
  Status outcome_;
};

// The last column of each segment's line is what it has in swap.
Status check_no_segment_is_in_swap() {
  const std::string table = read_file("/proc/sysvipc/shm").value_or("");
  for (const std::string_view line : split(table, '\n')) {
    if (to_number(line.substr(line.rfind(' ') + 1)) != 0) {
      return failure("a System V segment has pages there");
    }
  }
  return {};
}

}  // namespace

Status swap_in_tmpfs_files(const std::vector<pid_t>& processes, uint64_t most_bytes) {
  FileSearch search(most_bytes);
  for (const pid_t process : processes) {
    search.visit_process(process);
  }
  TRY(search.outcome());
  return check_no_segment_is_in_swap();
}

}  // namespace spillway::engine
