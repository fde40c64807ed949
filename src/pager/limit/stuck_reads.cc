#include "pager/limit/stuck_reads.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <list>

#include "base/size.h"
#include "base/text.h"
#include "container/procfs.h"
#include "os/threads.h"
#include "pager/process/memory/memory_view.h"

namespace spillway::pager {
namespace {

constexpr Duration kRefaultsCountedFor = 250ms;
constexpr Duration kTimeForPagesToArrive = 10ms;
constexpr Duration kLongestHold = 2s;
constexpr Duration kLongestHelp = 5s;
constexpr Duration kRestWithoutRings = 5s;
// So much of the files is looked at in one round.
constexpr uint64_t kWindowBytes = 64 * kMiB;
constexpr size_t kWindowsAtOnce = 16;
constexpr uint64_t kHeldChunkBytes = 1 * kMiB;

// Only these read without a thread to wait for the pages. Touching a file of another might block.
std::set<uint64_t> mounts_that_read_asynchronously(pid_t thread) {
  std::set<uint64_t> mounts;
  const std::string text = read_file(proc_path(thread, "mountinfo")).value_or("");
  for (const std::string_view line : split(text, '\n')) {
    for (const char* type : {" - ext4 ", " - xfs ", " - btrfs "}) {
      if (line.find(type) != line.npos) {
        mounts.insert(to_number(line));
      }
    }
  }
  return mounts;
}

// With O_PATH, if it is read through the page cache. Opening a file that has a lease would break
// that.
Fd handle_if_buffered(const Path& link, const std::set<uint64_t>& mounts) {
  const auto field = [](const std::string& info, std::string_view name, int base) {
    const size_t at = info.find(name);
    return at == info.npos ? 0 : to_number(std::string_view(info).substr(at + name.size()), base);
  };
  const std::string theirs =
      read_file(link.parent_path().parent_path() / "fdinfo" / link.filename()).value_or("");
  if ((field(theirs, "flags:\t", 8) & (O_DIRECT | O_WRONLY | O_PATH)) != 0 ||
      theirs.find("LEASE") != theirs.npos) {
    return {};
  }
  Fd handle = open_or_nothing(link, O_PATH);
  const std::string ours =
      read_file(fmt::format("/proc/self/fdinfo/{}", handle.get())).value_or("");
  struct stat status {};
  const bool is_wanted = mounts.contains(field(ours, "mnt_id:\t", 10)) &&
                         ::fstat(handle.get(), &status) == 0 && S_ISREG(status.st_mode);
  return is_wanted ? std::move(handle) : Fd();
}

// A part of a file, mapped into the pager and never touched.
class Window {
 public:
  Window(const Fd& handle, uint64_t offset, uint64_t bytes)
      : file_(open_or_nothing(path_to(handle), O_RDONLY | O_NONBLOCK | O_NOATIME)),
        offset_(offset),
        bytes_(bytes) {
    start_ = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file_.get(), static_cast<off_t>(offset));
    if (start_ != MAP_FAILED) {
      ::madvise(start_, bytes, MADV_RANDOM);
      before_ = resident();
    }
  }
  Window(const Window&) = delete;
  ~Window() {
    if (start_ != MAP_FAILED) {
      ::munmap(start_, bytes_);
    }
    for (const auto& [first, bytes] : held_) {
      ::posix_fadvise(file_.get(), static_cast<off_t>(offset_ + first), static_cast<off_t>(bytes),
                      POSIX_FADV_DONTNEED);
    }
  }

  // Holds each chunk to which a page has come since it was made, until it is destroyed. Returns
  // their bytes. A read's other pages may be gone already, or on their way, and so cannot be seen.
  uint64_t hold_newcomers(uint64_t most) {
    const std::vector<unsigned char> now = before_.empty() ? before_ : resident();
    uint64_t held = 0;
    for (uint64_t offset = 0; offset < now.size() * kPageSize && held < most;) {
      if (now[offset / kPageSize] <= before_[offset / kPageSize]) {
        offset += kPageSize;
        continue;
      }
      const uint64_t first = round_down(offset, kHeldChunkBytes);
      const uint64_t bytes = std::min({kHeldChunkBytes, bytes_ - first, most - held});
      held_.emplace_back(first, bytes);
      std::fill_n(&before_[first / kPageSize], round_up(bytes, kPageSize) / kPageSize, 1);
      held += bytes;
      offset = first + kHeldChunkBytes;
    }
    return held;
  }

  // Reads those of the held pages that are missing, which are then charged to the pager. It waits
  // for none: the container's own are dropped as soon as they arrive.
  void fetch() const {
    constexpr uint64_t kLongestAdvice = 128 * kKiB;  // The kernel may ignore any more.
    for (const auto& [first, bytes] : held_) {
      for (uint64_t done = 0; done < bytes; done += kLongestAdvice) {
        ::madvise(static_cast<std::byte*>(start_) + first + done,
                  std::min(kLongestAdvice, bytes - done), MADV_WILLNEED);
      }
    }
  }

 private:
  std::vector<unsigned char> resident() const {
    std::vector<unsigned char> pages(round_up(bytes_, kPageSize) / kPageSize);
    ::mincore(start_, bytes_, pages.data());
    return pages;
  }

  Fd file_;
  uint64_t offset_;
  void* start_;
  uint64_t bytes_;
  std::vector<unsigned char> before_;
  std::vector<std::pair<uint64_t, uint64_t>> held_;  // Where each chunk begins, and its size.
};

// The next few, going round all the files that processes with a ring have open. `next` is the
// number of the first, and is moved on.
std::list<Window> open_windows(const Cgroup& cgroup, uint64_t& next) {
  std::list<Window> windows;
  std::set<std::pair<dev_t, ino_t>> seen;
  uint64_t number = 0;
  for (const pid_t process : cgroup.processes()) {
    const pid_t thread = live_thread_of(process).value_or(process);
    if (!has_descriptor(thread, kRingName)) {
      continue;
    }
    const std::set<uint64_t> mounts = mounts_that_read_asynchronously(thread);
    for (const Path& link : list_folder(proc_path(thread, "fd")).value_or({})) {
      const Fd handle = handle_if_buffered(link, mounts);
      struct stat status {};
      if (::fstat(handle.get(), &status) < 0 ||
          !seen.emplace(status.st_dev, status.st_ino).second) {
        continue;
      }
      const auto size = static_cast<uint64_t>(status.st_size);
      for (uint64_t offset = minus_or_zero(next, number) * kWindowBytes;
           offset < size && windows.size() < kWindowsAtOnce; offset += kWindowBytes) {
        windows.emplace_back(handle, offset, std::min(kWindowBytes, size - offset));
      }
      number += round_up(size, kWindowBytes) / kWindowBytes;
    }
  }
  next = next + windows.size() < number ? next + windows.size() : 0;
  return windows;
}

// One look finds few, since most pages are dropped within moments.
uint64_t hold_newcomers(std::list<Window>& windows, uint64_t most) {
  constexpr int kMostLooks = 10;
  uint64_t held = 0;
  for (int look = 0; look < kMostLooks && held < most && !windows.empty(); ++look) {
    std::this_thread::sleep_for(kTimeForPagesToArrive);
    for (Window& window : windows) {
      held += window.hold_newcomers(most - held);
    }
  }
  return held;
}

}  // namespace

void StuckReads::review(const MemoryBudget::Reading& reading, Instant now) {
  if (now - looked_at_ < kRefaultsCountedFor) {
    return;
  }
  const uint64_t total = reading.breakdown.refaulted;
  const uint64_t lately = minus_or_zero(total, std::exchange(refaulted_, total));
  const bool is_first = std::exchange(looked_at_, now) == Instant();
  const auto most_held = static_cast<uint64_t>(reading.usual_watermarks.reserve) / 2;
  if (!is_first && lately > most_held / 8 && now > rest_until_.load() &&
      (!helping_.valid() || helping_.wait_for(0s) == std::future_status::ready)) {
    helping_ = start_task("stuck-reads", [this, most_held, limit = reading.limit] {
      help(most_held, static_cast<uint64_t>(limit));
    });
  }
}

// Each read comes round again when all the others have, which is unlikely to be more than twice the
// limit.
void StuckReads::help(uint64_t most_held, uint64_t limit) {
  for (const Instant end = monotonic_now() + kLongestHelp; !closed_ && monotonic_now() < end;) {
    std::list<Window> windows = open_windows(cgroup_, next_window_);
    const uint64_t held = hold_newcomers(windows, most_held);
    if (held == 0) {
      rest_until_ = windows.empty() ? monotonic_now() + kRestWithoutRings : Instant();
      return;
    }
    const uint64_t before = cgroup_.breakdown().refaulted;
    uint64_t refaulted = before;
    for (const Instant until = monotonic_now() + kLongestHold;
         !closed_ && refaulted - before < 2 * limit && monotonic_now() < until;) {
      std::ranges::for_each(windows, &Window::fetch);
      std::this_thread::sleep_for(kTimeForPagesToArrive);
      refaulted = cgroup_.breakdown().refaulted;
    }
    if (refaulted - before < most_held) {
      return;
    }
  }
}

}  // namespace spillway::pager
