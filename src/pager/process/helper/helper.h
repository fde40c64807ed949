#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "container/range.h"
#include "container/thread_handle.h"
#include "os/fd.h"
#include "pager/process/helper/call_ban.h"
#include "pager/process/helper/call_listener.h"
#include "pager/process/helper/fd_keep_alive.h"
#include "pager/process/tracing/seccomp_filters.h"
#include "pager/process/tracing/tracee.h"

namespace spillway {

// A thread of ours inside another process, for the few things that can only be done from there.
// It blocks every signal and has descriptors of its own, so the program can neither meet it nor
// close its userfaultfd. It dies when the process exits or execs. Destroying this object without
// dismiss() kills the process. Thread-safe; calls block until the helper has done the work.
class Helper {
 public:
  static constexpr size_t kStagingLanes = 6;
  static constexpr uint64_t kOwnRangeBytes = (2 + kStagingLanes) * kHugePageSize;
  // In its own table, while it is set up. It opens none after that.
  static constexpr uint64_t kMostDescriptors = 4;
  static constexpr std::array<char, 16> kThreadName{"spillway-helper"};

  // Its filter answers this with SIGSYS for the whole process, which outranks any other's verdict.
  static constexpr long kFatalCall = SYS_getppid;

  struct Move {
    Range from;
    uintptr_t to;
  };

  // Must be called by the tracer of `stopped_thread`, which is left as it was. `neighbours` are
  // the container's processes.
  static Result<std::unique_ptr<Helper>> inject(pid_t stopped_thread,
                                                std::span<const pid_t> neighbours);

  // The program can end the helper, and its id may then be reused: read by way of thread().
  pid_t id() const { return thread_.id(); }
  const ThreadHandle& thread() const { return thread_; }
  // As faults name it.
  pid_t inner_id() const { return inner_id_; }
  // The word that the kernel clears when the thread that it was made from exits, or zero. Under
  // musl, that is one word for all threads.
  uintptr_t exit_word() const { return exit_word_; }
  // The same for any thread of its process, which the caller must have stopped.
  Result<uintptr_t> exit_word_of(pid_t stopped_thread) const;
  // All the memory that it added to the process. Forked children do not inherit it.
  Range own_range() const { return own_range_; }
  // An aligned 2 MiB of that, and a mapping of its own, into which pages are moved on their way
  // out.
  Range staging(size_t lane) const;

  // For setting up. Call them in this order.
  Result<Range> map_inherited_pages(uintptr_t hint, uint64_t pages);
  // Replaces one of those pages, so that `name` shows among the process's mappings.
  Status map_empty_file(uintptr_t page, std::string_view name);
  Result<Fd> new_userfaultfd();
  // See call_ban.h. Without CAP_SYS_ADMIN, the price is that the process gets no_new_privs.
  enum class Ban : uint8_t { kImposed, kImposedWithNoNewPrivileges };
  Result<Ban> ban_calls(call_ban::Rings rings);
  // `listener` is the container's, or null if it has none.
  Status map_keep_alive(const FdKeepAlive& keep_alive, CallListener* listener);
  Status keep(const Fd& userfaultfd);
  // Gives up every system call but those behind the methods below, and its user if it can.
  Status confine();

  // A debugger or a freezer can stop the helper for any length of time. With kBrief, a call then
  // fails with ETIMEDOUT, and the helper does the rest of its work when it next runs, before any
  // other. The calls on a lane are always brief.
  // kModerate is the same, but gives a tracer such as strace the time to let it go on.
  enum class Patience : uint8_t { kBrief, kModerate, kEndless };

  // These succeed if the helper was there to try; look at the memory to see what happened.
  Status move(std::span<const Move> moves, Patience patience = Patience::kEndless);
  Status advise(std::span<const Range> ranges, int advice, Patience patience = Patience::kEndless);
  // A lane can be written only from the one call to the other, or mlockall() would fill it with
  // real pages. It stays readable, for a program that reads all that its maps have listed. The
  // first unlocks it: the kernel would move locked pages into a locked mapping. The second empties
  // it, and must not be called while it is registered. Pages move only between mappings that have
  // the same protection key.
  Status begin_staging(size_t lane, int key);
  Status end_staging(size_t lane);
  bool staging_is_locked(size_t lane);
  // The protection keys that the process has allocated, but for the default key, which is zero.
  std::vector<int> protection_keys();
  // Makes a lane read-only, and then gives its pages up with MADV_FREE.
  Status free_lazily(Range lane, Patience patience);
  Status make_writable(Range lane, Patience patience);

  Status protect(Range range, int protection);
  // Whether the range, which has this protection, could get it back after losing PROT_EXEC.
  // PR_SET_MDWE, a security module, a seal or vm.max_map_count may forbid that. The program must be
  // stopped.
  bool can_restore(Range range, int protection);
  Status unmap(Range range);

  // Reserves the helper, so that this thread's calls wait for nobody else's.
  void lock() { mutex_.lock(); }
  void unlock() { mutex_.unlock(); }

  bool alive() const;
  // The same, but also false if it is held up, or has been killed and has yet to exit.
  bool responds();
  // Whether it has exited while its socket is still open, which only a program that took that can
  // do.
  bool is_impersonated() const;
  // Whether it has yet to finish something that nobody waits for any more.
  bool is_held_up() const;
  void kill_process() const;
  // Ends the thread and closes its userfaultfd. No page may be in the staging area.
  void dismiss();
  // For when it is the last thread. The staging area stays, for any process that shares the memory.
  // `wait_status` is that of the program's last thread.
  void end_process(int wait_status);
  // Unmaps what it could not itself. Call it after dismiss(), in the manner of inject().
  Status remove_remains(pid_t stopped_thread) const;

 private:
  class List;

  Helper() = default;

  bool must_share_root(pid_t thread, std::span<const pid_t> neighbours) const;
  Status start(Tracee& thread, bool shares_root);
  Result<int> send_descriptor(const Fd& descriptor);
  Result<uint64_t> plant_descriptor(const Fd& descriptor, CallListener* shared);
  Status impose_call_ban(call_ban::Rings rings);
  Status take_up_capabilities();
  bool may_pivot() const;
  Status pivot_into_empty_root();
  Status leave_file_system();
  Status drop_identity();
  Status shed_privileges();
  Status shed_privileges_under_ptrace(Tracee& helper);
  // `meanwhile` is called once the list is sure to be the next thing that the helper does.
  Status run(const List& list, const std::function<void()>& meanwhile = {},
             Patience patience = Patience::kEndless);
  Status run_unfiltered(const List& list, const std::function<void()>& meanwhile);
  Status with_filter_suspended(const std::function<Status(Tracee&)>& job);
  Result<uint64_t> run_one(List& list, const SystemCall& call);
  Result<uint64_t> run_one(const SystemCall& call);
  Result<uint64_t> result_of(const List& list, long call) const;
  Status await_done(Patience patience = Patience::kEndless);
  bool has_answered(int within_milliseconds) const;
  Range spare_range() const;
  SystemCall protect_lane(size_t lane, int protection, int key);

  ThreadHandle thread_;
  SeccompFilters inherited_filters_;
  pid_t inner_id_ = 0;
  uintptr_t exit_word_ = 0;
  Range own_range_;
  Fd lists_;
  Fd done_;
  int userfaultfd_ = -1;  // In the helper's table.

  mutable std::mutex answer_mutex_;  // Each process in this memory has a tracer of its own.
  std::recursive_mutex mutex_;
  Tracee* held_ = nullptr;  // While this is set, it runs every list.
  int cpu_ = -1;
  std::atomic<bool> lanes_have_had_keys_ = false;
  bool was_stopped_ = false;           // By job control, at the last list; so it probably still is.
  std::atomic<bool> overdue_ = false;  // Whether the answer to the last list has not been read.
};

}  // namespace spillway
