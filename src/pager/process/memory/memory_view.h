#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "container/process_memory.h"
#include "container/range.h"
#include "os/fd.h"

namespace spillway {

// As /proc names an io_uring.
constexpr std::string_view kRingName = "anon_inode:[io_uring]";

struct Mapping {
  Range range;
  int protection = 0;      // PROT_ bits.
  bool anonymous = false;  // Private and backed by no file: the kind that can be paged.
  bool heap = false;       // Of brk().
  bool vdso = false;
  bool ring = false;  // Of an io_uring.
  // Only for anonymous shared memory: the inode of its nameless file, and the offset in that.
  uint64_t shared_inode = 0;
  uint64_t offset = 0;
};

// The kernel's own tmpfs, which has those files, and memfds and System V segments too.
dev_t anonymous_shared_device();
// As /proc names such a file.
constexpr std::string_view kAnonymousSharedName = "/dev/zero (deleted)";

enum class Residence : uint8_t {
  kSmallPages,
  kHugePages,
  kZeroPage,  // Mapped, but to the kernel's one page of zeros, so it costs nothing.
};

// The layout and page tables of another process's memory. It stays with that memory: after an exec
// or an exit it sees nothing. Answers are out of date as soon as they are given. Thread-safe.
class MemoryView {
 public:
  static Status check_support();
  static Result<MemoryView> open(pid_t thread);

  // The mapping that holds the address, or else the next above it.
  std::optional<Mapping> mapping_from(uintptr_t address) const;
  // The same, but the kernel skips the private ones.
  std::optional<Mapping> shared_mapping_from(uintptr_t address) const;
  // Those with a shared_inode, in order.
  std::vector<Mapping> anonymous_shared_mappings() const;

  // Reports the runs of mapped pages in order. False if the memory could not be looked at.
  bool scan(Range range, const std::function<void(Range, Residence)>& found) const;

  // The same for a range that has no markers, such as a staging area. Unless it is registered for
  // write-protection, scan() can take a page that is migrating for a marker, as on Linux 7.3.11.
  bool scan_unmarked(Range range, const std::function<void(Range, Residence)>& found) const;

  // The same for the markers that write-protect missing pages.
  bool find_markers(Range range, const std::function<void(Range)>& found) const;

  // Reports each page that another process maps too, as after a fork.
  void find_shared(Range range, const std::function<void(uintptr_t)>& found) const;
  // Reports each page that a userfaultfd has write-protected, be it mapped or not.
  void find_protected(Range range, const std::function<void(uintptr_t)>& found) const;
  // Reports each page that is present, or has a marker or the like in its place. False if the
  // memory could not be looked at.
  bool find_occupied(Range range, const std::function<void(uintptr_t, bool present)>& found) const;

  // As gather_memory(), but it needs no particular thread to be alive, and waits for no pager.
  Status peek(std::span<const Range> ranges, std::byte* into) const;

 private:
  MemoryView(Fd maps, Fd pagemap, Fd memory)
      : maps_(std::move(maps)), pagemap_(std::move(pagemap)), memory_(std::move(memory)) {}

  std::optional<Mapping> find_mapping(uintptr_t address, uint64_t required_flags) const;
  bool visit_entries(Range range, const std::function<void(uintptr_t, uint64_t)>& visit) const;

  Fd maps_;
  Fd pagemap_;
  Fd memory_;
};

// The mappings that have MADV_WIPEONFORK or MADV_DONTFORK, in order.
std::vector<Range> ranges_not_inherited(pid_t thread);

}  // namespace spillway
