#pragma once

#include <atomic>
#include <bit>
#include <memory>
#include <mutex>

#include "base/guarded.h"
#include "container/cgroups/cgroup.h"
#include "pager/process/tracing/tracer.h"
#include "pager/spaces/uffd_handles.h"

namespace spillway::pager {

// The kernel's handles on one address space, and which process runs in it. Thread-safe, and it
// needs no lock.
//
// A fork event does not say which process it has made. So each address space gets a random name,
// written into a page of its own, and its process is the one in which that name can be read.
class ProcessHandle {
 public:
  using Name = std::array<std::byte, 16>;
  // Reads one message from the process's userfaultfd. See SharedMessageReader.
  using MessageReader = std::function<std::optional<Userfaultfd::Message>(ProcessHandle&)>;

  ProcessHandle(const Cgroup& cgroup, Tracer& tracer, const MessageReader& reader,
                UffdHandles handles);
  ~ProcessHandle();

  const UffdHandles& handles() const { return handles_; }
  const Userfaultfd& uffd() const { return handles_.faults; }
  // For filling a page while an event is on its way. The bystander is a userfaultfd that has
  // nothing registered, so that no event hinders it. A forked child does not inherit it, and until
  // it has one this gives the fork barrier, which fails during a fork.
  const Userfaultfd& unhindered() const {
    return has_bystander_ ? *bystander_ : handles_.fork_barrier;
  }
  bool has_bystander() const { return has_bystander_; }
  // Only the first counts.
  void set_bystander(Userfaultfd bystander);
  std::optional<Userfaultfd::Message> read_message();
  // How many of those told of an mremap().
  uint64_t moves_read() const { return moves_read_; }
  Range warning_page() const { return handles_.warning_page(); }

  uintptr_t name_page() const { return handles_.name_page; }
  const Name& name() const { return name_; }
  uint32_t short_name() const { return std::bit_cast<std::array<uint32_t, 4>>(name_)[0]; }
  // It fails while the container has no memory left, and can be tried again.
  void write_name();
  bool named() const { return named_; }
  // What the thread's memory holds at that page, if it can be read.
  static std::optional<Name> name_at(pid_t thread, uintptr_t page);

  // Zero until known. The memory can outlive that process, and any other of the host's may then get
  // its id. So whoever is to act on the process takes checked_pid(), which is zero then.
  pid_t pid() const { return owner_.load().pid; }
  pid_t checked_pid() const;
  void set_pid(pid_t pid);
  // These set the pid if they succeed. The first searches the cgroup.
  bool find_pid();
  bool find_pid_among(std::span<const pid_t> processes);
  // All the processes that run in the same memory as this thread, its own included.
  std::vector<pid_t> processes_sharing(pid_t thread) const;
  // The same for this memory. None once the process has gone.
  std::vector<pid_t> processes();
  bool container_has(pid_t process) const;
  // Whether another process has been seen in this memory, and may have died since the last audit.
  std::atomic<bool> may_have_sharer = false;
  // A fork that began before the pager attached sends no event, and its child may not be there yet.
  std::atomic<bool> may_have_unheard_fork = false;
  // As of when it got its helper. See last_exits.h.
  std::atomic<Duration> time_of_earlier_threads{};

  // Null until the pager has attached to the process.
  std::shared_ptr<const InjectedContext> injected() const { return injected_.load(); }
  void set_injected(std::shared_ptr<const InjectedContext> injected) {
    injected_.store(std::move(injected));
  }
  // These give nothing once the process has gone.
  std::optional<pid_t> any_thread();
  std::shared_ptr<const MemoryView> view();
  // The same, but certain to be of this memory, and kept for the next call. It also finds a child
  // that has left the cgroup.
  std::shared_ptr<const MemoryView> lasting_view();
  // The same, but it does not search for a child that has only just been forked.
  std::shared_ptr<const MemoryView> view_unless_newborn();
  Tracer::PtraceStop stop_threads() const { return tracer_.stop(checked_pid()); }
  Tracer::PtraceStop stop_sharer(pid_t process) const { return tracer_.stop(process); }
  // Stops all the other processes in its memory. Nothing if one cannot be stopped.
  std::optional<std::vector<Tracer::PtraceStop>> stop_sharers() const;
  bool is_being_stopped() const { return tracer_.is_stopping(pid()); }

  // Whether no process uses this memory any more.
  bool gone() const;
  // Whether its process is exiting, or leaving it by exec.
  bool is_being_torn_down();
  // Whether an event is on its way, or lies unread.
  bool layout_is_changing() const;
  bool fork_is_under_way() const;
  // This asks the fork barrier, which answers for any userfaultfd and is hindered only by a fork.
  bool is_surely_registered(Range range) const {
    return handles_.fork_barrier.state_of(range) == Userfaultfd::State::kRegistered;
  }
  // Whether the pager may register and evict this mapping.
  bool pageable(const Mapping& mapping, const InjectedContext& injected) const;

 private:
  struct alignas(uint64_t) Owner {
    pid_t pid;
    uint32_t serial_number;
  };

  const Cgroup& cgroup_;
  Tracer& tracer_;
  const MessageReader reader_;
  const UffdHandles handles_;
  const Instant made_at_ = monotonic_now();
  std::once_flag bystander_set_;
  std::optional<Userfaultfd> bystander_;
  std::atomic<bool> has_bystander_ = false;
  Name name_{};
  std::atomic<bool> named_ = false;
  std::atomic<Owner> owner_{};
  std::atomic<uint64_t> moves_read_ = 0;
  Guarded<std::shared_ptr<const InjectedContext>> injected_;
  Guarded<std::shared_ptr<const MemoryView>> early_view_;  // From before it had a helper.
};

}  // namespace spillway::pager
