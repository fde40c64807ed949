#pragma once

#include <sys/ioctl.h>
#include <sys/types.h>

#include <functional>
#include <optional>
#include <variant>

#include "base/result.h"
#include "container/range.h"
#include "os/fd.h"

namespace spillway {

// The argument of UFFDIO_MOVE, which only a thread of the process itself may call. Debian 12's
// headers predate it.
struct MoveArguments {
  static constexpr uint64_t kQuietlyAndAllowHoles = 3;

  uint64_t to = 0;
  uint64_t from = 0;
  uint64_t bytes = 0;
  uint64_t mode = kQuietlyAndAllowHoles;
  int64_t moved = 0;
};
constexpr uint32_t kMoveIoctl = _IOWR(0xAA, 5, MoveArguments);
// On /dev/userfaultfd: makes a userfaultfd for the caller's memory, whatever its privileges.
constexpr uint32_t kNewUserfaultfdIoctl = _IO(0xAA, 0);

// A userfaultfd of another process. Nothing here blocks for long, and all of it is thread-safe.
//
// The thread that causes an event sleeps until the event has been read. From the moment the layout
// changes until then, the kernel refuses to copy or move pages.
class Userfaultfd {
 public:
  struct Fault {
    uintptr_t page;
    pid_t thread;         // As the process's own namespace numbers it.
    uint16_t offset = 0;  // Within the page.
    bool write = false;

    bool operator==(const Fault& other) const {
      return page == other.page && thread == other.thread;
    }
  };
  struct Forked {
    Fd child;
  };
  struct Remapped {
    Range from;
    uintptr_t to;

    Range destination() const { return {to, to + from.bytes()}; }
  };
  // madvise(DONTNEED or FREE). The kernel acts on it only after the event has been read.
  struct Removed {
    Range range;
  };
  struct Unmapped {
    Range range;
  };
  using Message = std::variant<Fault, Forked, Remapped, Removed, Unmapped>;

  enum class Events : uint8_t { kAll, kForksOnly };

  enum class State : uint8_t {
    kRegistered,    // The range lies within one registered mapping.
    kUnregistered,  // It does not.
    kChanging,      // An event is on its way.
    kGone,          // No process uses this memory any more.
  };

  struct Progress {
    uint64_t pages = 0;
    int error = 0;  // Why not even one page was done.
  };

  // Whether this kernel, and our privileges, allow all that the pager does. Errors give remedies.
  static Status check_support();

  // Completes the handshake on a new descriptor.
  static Result<Userfaultfd> enable(Fd fresh, Events events);
  // For this process's own memory. It reports no events.
  static Result<Userfaultfd> for_own_faults();
  // Takes a descriptor from a Forked message.
  explicit Userfaultfd(Fd enabled) : fd_(std::move(enabled)) {}

  const Fd& fd() const { return fd_; }

  bool has_message() const;
  // Whether any thread is waiting for a page, be its fault read or not.
  bool has_waiters() const;
  // It deals with a write to a protected page itself, by allowing writes to that page, or to the
  // range that `to_unprotect` gives for it. If that is empty, or the kernel refuses, it gives the
  // write as a Fault, whose thread must be woken like any other.
  std::optional<Message> read(const std::function<Range(uintptr_t page)>& to_unprotect = {}) const;

  // The range may have holes, but every mapping in it must be anonymous, private or shared.
  Status register_range(Range range) const;
  // The same, but it cannot be write-protected, and so is cheaper to unregister.
  Status register_missing_only(Range range) const;
  Status unregister_range(Range range) const;
  // It takes shared memory for unregistered, which the next call tells apart.
  State state_of(Range range) const;
  bool is_registered_shared(uintptr_t page) const;

  // These fill missing pages and wake nobody. They may stop early.
  enum class Access : uint8_t { kWritable, kProtected };
  Progress copy(Range to, const std::byte* from, Access access = Access::kWritable) const;
  Progress poison(uintptr_t page) const;
  // Points all of these missing pages, which are private, at the kernel's page of zeros.
  Status map_zero_page(Range range) const;

  // A write to a protected page waits until that is allowed, or until read() comes upon it. A
  // missing page gets a marker, which allowing writes removes.
  bool write_protect(Range range) const;
  void allow_writes(Range range) const;
  // False if the kernel refuses. It then wakes nobody.
  bool try_to_allow_writes(Range range) const;

  // Threads that wait for a page in the range try again.
  void wake(Range range) const;

 private:
  Status register_range(Range range, uint64_t mode) const;
  int try_to_continue(Range range) const;

  Fd fd_;
};

}  // namespace spillway
