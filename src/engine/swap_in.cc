#include "engine/swap_in.h"

#include <fcntl.h>

#include <array>

#include "container/advice.h"
#include "container/procfs.h"
#include "engine/mappings.h"
#include "os/pidfd.h"

namespace spillway::engine {
namespace {

constexpr size_t kPagesAtOnce = 1024;
constexpr uint64_t kSwappedBit = uint64_t{1} << 62;  // Of an entry in /proc/PID/pagemap.

void touch_swapped_pages(const Fd& pagemap, const Fd& memory, uintptr_t first, size_t pages) {
  std::array<uint64_t, kPagesAtOnce> entries{};
  read_at(pagemap, entries.data(), pages * sizeof(uint64_t),
          static_cast<off_t>(first / kPageSize * sizeof(uint64_t)));
  for (size_t page = 0; page < pages; ++page) {
    if (char byte = 0; (entries[page] & kSwappedBit) != 0) {
      read_at(memory, &byte, 1, static_cast<off_t>(first + page * kPageSize));
    }
  }
}

}  // namespace

// The advice only starts the reads, many at once. Shared memory is then read through its file,
// since touching its mapping would fill its holes.
bool swap_in(pid_t process) {
  const pid_t thread = live_thread_of(process).value_or(process);
  const Result<Fd> handle = open_pidfd(process);
  const Fd pagemap = open_or_nothing(proc_path(thread, "pagemap"), O_RDONLY);
  const Fd memory = open_or_nothing(proc_path(thread, "mem"), O_RDONLY);
  if (!handle) {
    return false;
  }
  const std::vector<Mapping> mappings = mappings_with(thread, "Swap:");
  std::vector<char> scratch(kPagesAtOnce * kPageSize);
  for (const auto& [range, is_shared, offset] : mappings) {
    const Path file = proc_path(thread, fmt::format("map_files/{:x}-{:x}", range.start, range.end));
    const Fd shared = is_shared ? open_or_nothing(file, O_RDONLY | O_NOATIME) : Fd();
    for (uintptr_t first = range.start; first < range.end; first += scratch.size()) {
      const size_t bytes = std::min(scratch.size(), range.end - first);
      advise(*handle, {first, first + bytes}, MADV_WILLNEED);
      if (shared) {
        read_at(shared, scratch.data(), bytes, static_cast<off_t>(offset + first - range.start));
      } else {
        touch_swapped_pages(pagemap, memory, first, bytes / kPageSize);
      }
    }
  }
  return !mappings.empty();
}

}  // namespace spillway::engine
