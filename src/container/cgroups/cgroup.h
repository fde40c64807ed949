#pragma once

#include <sys/types.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/size.h"
#include "os/file.h"

namespace spillway {

// What a cgroup's memory is used for. The kernel batches these counts, so they lag a little.
struct MemoryBreakdown {
  uint64_t anonymous = 0;
  uint64_t shared = 0;        // tmpfs, memfd and shared anonymous memory.
  uint64_t unlocked = 0;      // The part of those two that is not locked in memory.
  uint64_t locked = 0;        // Of any kind.
  uint64_t page_cache = 0;    // The kernel can drop this by itself.
  uint64_t mapped_cache = 0;  // The part of it that programs have mapped, such as their code.
  uint64_t files = 0;         // Page cache and shared memory, locked or not.
  uint64_t writeback = 0;     // On its way to a file or to swap.
  uint64_t swapped = 0;       // Version 1 only: in swap, and not resident.
  uint64_t swap_cache = 0;    // Resident, with a copy in swap.
  uint64_t compressed = 0;    // Version 2 only: what zswap holds for it.
  uint64_t swapped_in = 0;    // All that has ever come back from swap.
  uint64_t faults = 0;        // A count, since the cgroup was made.
  uint64_t major_faults = 0;  // Likewise.
  uint64_t name_caches = 0;   // Version 2 only: the kernel's caches, as of names and inodes.
  uint64_t kernel = 0;        // Version 2 only: all the kernel's memory, with those and sockets.
  uint64_t sockets = 0;       // Version 2 only.

  // With the swap cache, mapped or not. Linux 6.1 has no count of that on version 1, but it is on
  // the same lists as anonymous and shared memory.
  uint64_t private_or_swap_cache() const {
    return std::max(swap_cache, minus_or_zero(unlocked, shared));
  }
};

// A cgroup of the memory controller, version 1 or 2, with everything beneath it. A handle only:
// destroying it changes nothing, and it never comes to mean a later cgroup at the same path, such
// as a restarted container's. Const methods are thread-safe.
class Cgroup {
 public:
  // Stands for no limit, and is small enough to calculate with.
  static constexpr uint64_t kUnlimited = uint64_t{1} << 56;

  static Result<Cgroup> open(const Path& path);
  // Makes one inside the caller's own, with a hard limit and no swap.
  static Result<Cgroup> create(std::string_view name, uint64_t limit);

  // The directory of a process's memory cgroup.
  static Result<Path> path_of(pid_t process);
  // Our path for a cgroup that another process, perhaps in other namespaces, knows by this path and
  // id(). With an id of zero, the path is taken as it is.
  static Result<Path> find(const Path& path, uint64_t id);
  // Whether a `run` or an `attach` holds the claim on the cgroup at this path.
  // In doubt it is, since the other answer gets a job killed.
  static bool is_claimed(const Path& path);

  const Path& path() const { return path_; }
  // Leads to this very cgroup, whatever has become of its path, while the handle lasts.
  const Path& folder() const { return here_; }
  int version() const { return version_; }
  // No other cgroup of the memory controller has it before the host reboots.
  uint64_t id() const;
  Path limit_file() const;

  bool removed() const;
  // Zero once the cgroup has been removed.
  uint64_t usage() const;
  MemoryBreakdown breakdown() const;
  // More than the kernel's counts can be off by. With no process left, they are of tmpfs files.
  bool has_pages_in_swap() const;
  // Likewise. A page that was being written when it was freed stays there, and keeps its slot and
  // its room on donors, until it is reclaimed. Nothing reclaims an empty cgroup unasked.
  bool has_unmapped_swap_cache() const;
  // Whether to remove it would leave slots that nobody can free, or that others are charged for.
  bool holds_swap() const { return has_pages_in_swap() || has_unmapped_swap_cache(); }
  std::optional<uint64_t> limit() const;
  Status set_limit(uint64_t bytes) const;

  // Fails if another process has claimed the cgroup. The claim lasts as long as the descriptor.
  Result<Fd> claim() const;

  // Writing "0" to this moves the writer in.
  Result<Fd> open_entrance() const;
  // It can leave out one that changes cgroups meanwhile.
  std::vector<pid_t> processes() const;
  // So this takes several listings to say yes.
  bool is_empty() const;

  // Returns whether there was any process.
  bool signal_all(int signal) const;
  // A process that has left the list may still be on its way out, hence the patience.
  Status remove(Duration patience = 5s) const;
  // Removes the empty cgroups beside this one that killed processes have left behind: those that
  // are named `prefix` + unique_name_of(the maker), and that nobody claims.
  void remove_abandoned_siblings(std::string_view prefix) const;

 private:
  Cgroup() = default;

  Path path_;
  Fd folder_;
  Path here_;  // Leads to folder_.
  int version_ = 0;
  Fd usage_;
  Fd stat_;
  Fd limit_;
};

}  // namespace spillway
