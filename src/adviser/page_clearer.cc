#include "adviser/page_clearer.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/clock.h"
#include "base/size.h"
#include "os/swap_safety.h"

namespace spillway::adviser {
namespace {

constexpr uint64_t kClearedAtOnce = 1 * kMiB;
constexpr Duration kRestAtTheCallsEdge = 1ms;
constexpr long kCachestatCall = 451;

// Only this tells pages that are not cleared yet from holes, which reading would fill.
std::optional<uint64_t> resident_bytes_of(const Fd& file, uint64_t offset, uint64_t bytes) {
  const std::array range{offset, bytes};
  std::array<uint64_t, 5> counts{};
  if (::syscall(kCachestatCall, file.get(), range.data(), counts.data(), 0) < 0) {
    return std::nullopt;
  }
  return counts.front() * kPageSize;
}

// Returns the bytes that it has cleared. The pages must neither be locked nor seem to be in use.
uint64_t clear_part(const Fd& file, uint64_t offset) {
  void* part = ::mmap(nullptr, kClearedAtOnce, PROT_READ, MAP_SHARED, file.get(),
                      static_cast<off_t>(offset));
  if (part == MAP_FAILED) {
    return 0;
  }
  std::array<uint8_t, kClearedAtOnce / kPageSize> is_clear{};
  const bool is_known = ::mincore(part, kClearedAtOnce, is_clear.data()) == 0;
  const uint64_t bytes = is_known ? std::ranges::count(is_clear, 0) * kPageSize : 0;
  const bool has_cleared = bytes != 0 && ::munlock(part, kClearedAtOnce) == 0 &&
                           ::madvise(part, kClearedAtOnce, MADV_SEQUENTIAL) == 0 &&
                           ::madvise(part, kClearedAtOnce, MADV_POPULATE_READ) == 0;
  ::munmap(part, kClearedAtOnce);
  return has_cleared ? bytes : 0;
}

// The container may have put any other file at that path by now.
Fd open_tmpfs_file(const Path& path) {
  const Fd place(::open(path.c_str(), O_PATH | O_CLOEXEC));
  struct statfs kind {};
  struct stat status {};
  if (::fstatfs(place.get(), &kind) < 0 || kind.f_type != TMPFS_MAGIC ||
      ::fstat(place.get(), &status) < 0 || !S_ISREG(status.st_mode)) {
    return {};
  }
  return Fd(::open(fmt::format("/proc/thread-self/fd/{}", place.get()).c_str(),
                   O_RDONLY | O_NOATIME | O_NONBLOCK | O_CLOEXEC));
}

// It goes round the file from where it last had work, in ever longer steps over what is empty.
void follow_call(const Path& path, const std::weak_ptr<std::atomic<uint64_t>>& count) {
  const Fd file = open_tmpfs_file(path);
  uint64_t offset = 0;
  uint64_t step = kClearedAtOnce;
  uint64_t edge = 0;
  while (const auto cleared = count.lock()) {
    const std::optional<uint64_t> resident = resident_bytes_of(file, offset, step);
    struct stat status {};
    if (!resident || ::fstat(file.get(), &status) < 0) {
      return;
    }
    if (offset + kClearedAtOnce > static_cast<uint64_t>(status.st_size)) {
      offset = std::exchange(edge, 0);
      step = kClearedAtOnce;
      std::this_thread::sleep_for(kRestAtTheCallsEdge);
    } else if (*resident == 0) {
      offset += std::exchange(step, 2 * step);
    } else if (std::exchange(step, kClearedAtOnce) == kClearedAtOnce) {
      const uint64_t bytes = *resident == kClearedAtOnce ? clear_part(file, offset) : 0;
      offset += kClearedAtOnce;
      edge = bytes == 0 ? edge : offset;
      *cleared += bytes;
    }
  }
}

}  // namespace

PageClearer::PageClearer(const Path& file) : cleared_(std::make_shared<std::atomic<uint64_t>>()) {
  start_thread_that_may_wait_for_swap("page-clearer",
                                      std::bind_front(follow_call, file, std::weak_ptr(cleared_)));
}

}  // namespace spillway::adviser
