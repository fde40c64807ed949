#pragma once

#include <deque>
#include <map>
#include <shared_mutex>

#include "container/cgroups/cgroup.h"
#include "pager/pages/trace.h"
#include "pager/spaces/paged_space.h"

namespace spillway::pager {

// All the address spaces of a container that the pager has a userfaultfd for, and the epoll set on
// which fault threads wait for them. Thread-safe, and it may be called with a LayoutLock held.
class SpaceRegistry {
 public:
  using Pointer = std::shared_ptr<PagedSpace>;

  // A new space waits until this many descriptors are left beside its own.
  static constexpr int64_t kSpareDescriptors = 32;

  SpaceRegistry(const Cgroup& cgroup, Tracer& tracer, Slots& slots, Trace& trace,
                ProcessHandle::MessageReader reader, EarlyFaultServer serve_early);

  // One for the whole container, made when it is first asked for.
  Result<std::shared_ptr<FdKeepAlive>> keep_alive();

  // For a process that has no evicted pages. Forked children are added as their events are read.
  Pointer add_new(UffdHandles handles);
  // While it is being looked through, a process on this list may hand its memory to a child that is
  // not, and exit. These counts show that: of all forks, and of those with pages out.
  std::vector<Pointer> all() const;
  uint64_t forks() const { return forks_; }
  uint64_t forks_with_pages_out() const { return forks_with_pages_out_; }
  const Cgroup& cgroup() const { return cgroup_; }
  // Whether no process uses any space, in whatever cgroup. Call it without a LayoutLock.
  bool have_all_ended() const;
  // The processes of the spaces, as far as they can be found. It may look at the whole host.
  std::vector<pid_t> processes() const;
  // Drops the spaces that no process uses any more, which frees their slots. Call this one
  // without a LayoutLock.
  void drop_gone();
  const Slots& slots() const { return slots_; }
  uint64_t dropped() const { return dropped_; }
  // Whether the process runs in one of the spaces, or did until lately.
  bool has_known(pid_t process) const;

  // The space that this thread runs in, if it is one of ours.
  Pointer identify(pid_t thread) const;

  struct Call {
    Pointer space;
    // If set, the space's fault queue has a fault. Otherwise its userfaultfd has new messages,
    // which are reported only once, so all of them must be read.
    bool wakeup;
  };
  // Blocks a fault thread until a space needs it. Gives nothing once close() has been called.
  std::optional<Call> wait_for_call();
  void close();
  // Wakes a fault thread for each fault in the space's queue that has not had one woken.
  void wake_servers_for(const Pointer& space);

  // Whether a space's messages wake fault threads. At first they always do.
  enum class Listening : uint8_t { kAlways, kOnce, kNever };
  void set_listening(const PagedSpace& space, Listening listening);

 private:
  Pointer make(UffdHandles handles, PageMap map);
  void add(Pointer space);
  void add_child(UffdHandles handles, PageMap map);

  const Cgroup& cgroup_;
  Tracer& tracer_;
  Slots& slots_;
  Trace& trace_;
  const ProcessHandle::MessageReader reader_;
  const EarlyFaultServer serve_early_;
  Fd epoll_;
  Fd closed_;
  Fd wakeup_;  // Counts the entries of wakeup_targets_.

  mutable std::shared_mutex mutex_;
  std::shared_ptr<FdKeepAlive> keep_alive_;
  std::map<int, Pointer> by_descriptor_;
  std::deque<Pointer> wakeup_targets_;
  std::atomic<uint64_t> forks_ = 0;
  std::atomic<uint64_t> forks_with_pages_out_ = 0;
  std::atomic<uint64_t> dropped_ = 0;
  std::array<pid_t, 256> last_dropped_{};
};

}  // namespace spillway::pager
