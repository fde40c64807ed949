#pragma once

#include <fcntl.h>

#include <span>
#include <vector>

#include "container/range.h"
#include "os/file.h"
#include "pager/process/dumps/dump_hold.h"

namespace spillway {

// A core dump that the kernel has just written, open so that its missing pages can be written.
class CoreFile {
 public:
  // Fails unless kernel.core_pattern names a file.
  static Result<std::string> pattern();

  // Looks wherever kernel.core_pattern may have put the core, for the one in which `address` holds
  // `mark`. That must be unique to the process. A core that has nothing at that address is known by
  // its notes.
  static Result<CoreFile> find(const HeldDump& dump, uintptr_t address,
                               std::span<const std::byte> mark);

  // The memory that the file holds. It lacks what was filtered out, or cut off by a limit.
  std::vector<Range> ranges() const;

  // The kernel gives up on a dump for whose page cache the container has no room. This gives the
  // file its full length, unless the process's own limits forbid, and returns what is now blank.
  Result<std::vector<Range>> extend(pid_t thread);
  bool is_cut_short() const { return !cut_off_.empty(); }
  // How much more the thread's RLIMIT_CORE allows to be written.
  uint64_t room_under_limit_of(pid_t thread) const;

  // The bytes must lie within one of those.
  Status read(uintptr_t address, std::span<std::byte> into) const;
  Status write(uintptr_t address, std::span<const std::byte> from) const;

  // Whether its pages can leave memory only by being deleted, as on tmpfs.
  bool is_in_memory() const;
  Result<Fd> open_again() const { return open_file(path_to(file_), O_RDWR); }
  // Beyond this, write() fails.
  void limit_writes_to(uint64_t bytes) { most_written_ = bytes; }
  uint64_t bytes_written() const { return written_; }
  // Leaves only the headers and the notes.
  void discard_memory() const;

  // A debugger refuses a file that is not valid.
  Status set_valid(bool valid) const;
  // See core_warning.h.
  Status withdraw_warning() const;

 private:
  struct Segment {
    Range range;
    uint64_t offset;
  };

  static Result<CoreFile> open(const Fd& handle, uid_t owner);
  bool has_notes_of(const HeldDump& dump) const;
  void sort_segments();
  Result<off_t> offset_of(uintptr_t address) const;

  Fd file_;
  uint64_t notes_end_ = 0;
  std::optional<uint64_t> first_note_;  // Only if they are all there.
  uint64_t most_written_ = UINT64_MAX;
  mutable uint64_t written_ = 0;
  std::vector<Segment> segments_;  // By address.
  std::vector<Segment> cut_off_;
};

}  // namespace spillway
