#include "adviser/swap_in.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <array>

#include "base/text.h"
#include "container/procfs.h"
#include "os/pidfd.h"

namespace spillway::adviser {
namespace {

constexpr size_t kPagesAtOnce = 1024;
constexpr uint64_t kSwappedBit = uint64_t{1} << 62;  // Of an entry in /proc/PID/pagemap.

std::vector<Range> mappings_with_swap(pid_t thread) {
  const std::string smaps = read_file(proc_path(thread, "smaps")).value_or("");
  std::vector<Range> found;
  Range mapping;
  for (const std::string_view line : split(smaps, '\n')) {
    const std::vector<std::string_view> words = split(line, ' ');
    if (const size_t dash = words.at(0).find('-'); dash != std::string_view::npos) {
      mapping = {to_number(line, 16), to_number(line.substr(dash + 1), 16)};
    } else if (words[0] == "Swap:" && words.at(1) != "0") {
      found.push_back(mapping);
    }
  }
  return found;
}

}  // namespace

// The advice starts many reads at once, and reaches shared memory. Reading a byte maps the page.
void swap_in(pid_t process) {
  const pid_t thread = live_thread_of(process).value_or(process);
  const Result<Fd> handle = open_pidfd(process);
  const Fd pagemap = open_or_nothing(proc_path(thread, "pagemap"), O_RDONLY);
  const Fd memory = open_or_nothing(proc_path(thread, "mem"), O_RDONLY);
  if (!handle) {
    return;
  }
  for (const Range mapping : mappings_with_swap(thread)) {
    for (uintptr_t first = mapping.start; first < mapping.end; first += kPagesAtOnce * kPageSize) {
      const size_t pages = std::min(kPagesAtOnce, (mapping.end - first) / kPageSize);
      const iovec range{reinterpret_cast<void*>(first), pages * kPageSize};
      ::process_madvise(handle->get(), &range, 1, MADV_WILLNEED, 0);
      std::array<uint64_t, kPagesAtOnce> entries{};
      read_at(pagemap, entries.data(), pages * sizeof(uint64_t),
              static_cast<off_t>(first / kPageSize * sizeof(uint64_t)));
      for (size_t page = 0; page < pages; ++page) {
        if (char byte = 0; (entries[page] & kSwappedBit) != 0) {
          read_at(memory, &byte, 1, static_cast<off_t>(first + page * kPageSize));
        }
      }
    }
  }
}

}  // namespace spillway::adviser
