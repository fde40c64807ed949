#pragma once

#include <deque>
#include <future>
#include <map>
#include <shared_mutex>

#include "container/cgroups/cgroup.h"
#include "pager/pages/trace.h"
#include "pager/spaces/address_space.h"

namespace spillway::pager {

// All the address spaces of a container that have ties to the pager. Thread-safe, and may be
// called with a space's lock held.
class AddressSpaces final : public AddressSpace::Family {
 public:
  using Pointer = std::shared_ptr<AddressSpace>;

  AddressSpaces(const Cgroup& cgroup, Tracer& tracer, Slots& slots, Trace& trace);
  ~AddressSpaces();

  Tracer& tracer() override { return tracer_; }
  Slots& slots() { return slots_; }
  Trace& trace() override { return trace_; }
  // One for the whole container, made when it is first asked for.
  Result<std::shared_ptr<Anchor>> anchor();

  void add(Pointer space);
  void add_child(Pointer space, std::optional<BirthGate> gate) override;
  // How many children have cold pages and are not listed yet.
  size_t unborn() const;
  std::vector<Pointer> all() const;
  // Drops the spaces that no process uses any more, which frees their slots.
  void drop_gone();
  uint64_t dropped() const { return dropped_; }
  // Whether the process runs in one of the spaces, or did until lately.
  bool has_known(pid_t process) const;

  // The space that this thread runs in, if it is one of ours.
  Pointer identify(pid_t thread) const;
  bool find_process_of(AddressSpace& space) const override;
  std::vector<pid_t> processes_sharing(pid_t thread) const override;

  struct Call {
    Pointer space;
    // Else it has new messages. They are told of once, so all of them must be read.
    bool summons;
  };
  // Each call wakes one waiting thread. Gives nothing once close() has been called.
  std::optional<Call> wait_for_call();
  void close();
  // Makes a call for each fault in the space's inbox that has had none.
  void summon_to(const Pointer& space);

  // Whether a space's messages make calls. At first they always do.
  enum class Listening : uint8_t { kAlways, kOnce, kNever };
  void set_listening(const AddressSpace& space, Listening listening);

 private:
  std::optional<pid_t> await_first_thread(AddressSpace& space, const BirthGate& gate) const;

  const Cgroup& cgroup_;
  Tracer& tracer_;
  Slots& slots_;
  Trace& trace_;
  Fd epoll_;
  Fd closed_;
  Fd summons_;  // Counts the entries of summoned_to_.

  mutable std::shared_mutex mutex_;
  std::shared_ptr<Anchor> anchor_;
  std::vector<std::future<void>> births_;
  std::map<int, Pointer> by_descriptor_;
  std::deque<Pointer> summoned_to_;
  std::atomic<bool> ending_ = false;
  std::atomic<uint64_t> dropped_ = 0;
  std::array<pid_t, 256> last_dropped_{};
};

}  // namespace spillway::pager
