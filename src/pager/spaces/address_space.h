#pragma once

#include <atomic>
#include <bit>
#include <functional>
#include <memory>

#include "base/spin_mutex.h"
#include "container/memory/birth_gate.h"
#include "container/memory/layout_calls.h"
#include "container/tracing/tracer.h"
#include "pager/pages/trace.h"
#include "pager/spaces/discards.h"
#include "pager/spaces/inbox.h"
#include "pager/spaces/layout_lock.h"
#include "pager/spaces/layout_race.h"
#include "pager/spaces/page_map.h"
#include "pager/spaces/race.h"
#include "pager/spaces/thread_policies.h"
#include "pager/spaces/ties.h"

namespace spillway::pager {

// The memory of one process, as the pager knows it.
//
// One rule keeps the page map true. The kernel refuses to copy or move a page while a change to the
// layout lies unread, and the thread that made the change waits just as long. So the userfaultfd is
// never read between the decision to copy or move a page and the recording of it, and what is read
// is applied at once. A copy or move that succeeds has therefore met the layout that the map
// described.
class AddressSpace {
 public:
  using Name = std::array<std::byte, 16>;

  // What a space needs of the container's others. It may call these with its lock held.
  class Family {
   public:
    virtual Tracer& tracer() = 0;
    virtual Trace& trace() = 0;
    // Does not wait for the birth, but the space is listed only after it.
    virtual void add_child(std::shared_ptr<AddressSpace> space, std::optional<BirthGate> gate) = 0;
    // Searches the cgroup if need be, and tells the space what it finds.
    virtual bool find_process_of(AddressSpace& space) const = 0;
    // All those that run in the same memory as this thread, its own included.
    virtual std::vector<pid_t> processes_sharing(pid_t thread) const = 0;

   protected:
    ~Family() = default;
  };

  AddressSpace(Family& family, Ties ties, PageMap map);
  ~AddressSpace();

  // These need no lock.
  const Userfaultfd& faults() const { return ties_.faults; }
  // The doorbell answers for any userfaultfd, and for it only a fork makes the layout unclear.
  bool is_surely_registered(Range range) const {
    return ties_.doorbell.state_of(range) == Userfaultfd::State::kRegistered;
  }
  uintptr_t name_page() const { return ties_.name_page; }
  Range warning_page() const { return ties_.warning_page(); }
  const Name& name() const { return name_; }
  uint32_t short_name() const { return std::bit_cast<std::array<uint32_t, 4>>(name_)[0]; }
  // It fails while the container has no memory left.
  void write_name();
  bool named() const { return named_; }
  bool gone() const;
  // Whether its process is exiting, or leaving it by exec.
  bool is_being_torn_down();
  bool layout_is_changing() const;
  // Whether the pager may watch and evict this mapping.
  bool pageable(const Mapping& mapping, const Foothold& foothold) const;
  // Zero until known.
  pid_t process() const { return process_; }
  void set_process(pid_t process) { process_ = process; }
  // None until the process has been adopted.
  std::shared_ptr<const Foothold> foothold() const { return foothold_.load(); }
  void set_foothold(std::shared_ptr<const Foothold> foothold) { foothold_ = std::move(foothold); }
  Tracer::Hold hold_still() const;

  Inbox& inbox() { return inbox_; }
  // These apply the changes to the layout that they read, and put the faults into the inbox. Call
  // them without the lock.
  void read_all();
  void read_all_if_convenient();
  // Takes the thread's fault, reading no further than that; or else any other. It stops waiting
  // for its turn to read once `give_up` says so.
  std::optional<Userfaultfd::Fault> next_fault(pid_t thread, const std::function<bool()>& give_up);
  // When there was last found to be nothing more to read.
  Instant emptied_at() const { return emptied_at_; }

  LayoutLock& layout_lock() { return lock_; }
  void lock() { lock_.lock(); }
  void unlock() { lock_.unlock(); }
  PageMap& map() { return map_; }

  // The rest need the lock exclusively.

  // Applies changes until none is on its way. Threads whose faults it meets fault again.
  void settle_layout();

  // For mappings that are about to be watched: a page still noted there would come back in them.
  void forget_unregistered(Range range);

  // These runs of one region are being moved out, and `finish` will tell the map what became of
  // them. It runs once, with the lock held, as soon as anybody needs the map to be right about
  // them.
  void begin_departure(std::span<const Range> runs, std::function<void()> finish);
  void finish_departure(Range concerning = kUserAddresses);

  // Since when a process that has yet to be adopted has found no room. Needs no lock.
  std::atomic<Instant> cornered_since = Instant::max();
  ThreadPolicies policies;
  std::atomic<size_t> lone_faults = 0;  // Since the replacement policy last looked.
  // Batches whose pages are only in the staging area, which a forked child does not get.
  std::atomic<int> unread_evictions = 0;
  Discards discards;  // Written with the lock held exclusively.

 private:
  // A fork whose event has been read.
  struct Child {
    Userfaultfd faults;
    std::optional<Userfaultfd> doorbell;  // Taking it lets the fork go on.
    std::optional<BirthGate> gate;        // Only if there are cold pages for it to get wrong.
  };
  struct Departing {
    std::vector<Range> runs;
    std::function<void()> finish;
  };
  struct Foresight;
  enum class Reading : uint8_t { kFault, kForeseen, kOther };
  using FaultTaker = std::function<void(const Userfaultfd::Fault&)>;
  // Pages that are lost to the children of the forks now under way.
  struct Doubt {
    std::vector<uintptr_t> pages;
    std::optional<uintptr_t> source;  // Of a move. A child that lacks it is not in doubt.
  };

  std::optional<pid_t> any_thread();
  // None once the process has gone.
  std::shared_ptr<const MemoryView> view();

  // Taking turns to read.
  void read_until(const std::function<bool()>& satisfied);
  void read_while_alone(const std::function<bool()>& satisfied);
  void read_until_settled(const std::function<void(const FaultTaker&)>& read_some);

  // One event at a time: address_space_events.cc.
  void read_queued(const FaultTaker& take_fault);
  bool read_if_foreseen(bool or_else_anyway, const FaultTaker& take_fault);
  Reading read_one(const Foresight& foresight, const FaultTaker& take_fault);
  Foresight foresee();
  void finish_unmapped_departures();
  std::vector<Range> cold_part_of(std::vector<Range> ranges, std::span<const Range> except);
  bool may_be_moving(pid_t any, const MemoryView& memory);
  LayoutCalls::Answers ask_threads(pid_t any, const MemoryView& memory);
  bool has_cold_pages(Range range);
  void apply(Userfaultfd::Message event, bool foreseen);
  bool order_matters(Range range);
  bool length_matters(const Userfaultfd::Remapped& move);
  Range with_growth(Range destination);
  void trace(const LayoutRace::Change& change);

  // Several at once: address_space_races.cc.
  void settle_race(std::optional<Userfaultfd::Message> first, std::vector<Range> vacancies = {});
  void gather(Userfaultfd::Message event, Race& race, std::vector<Child>& children);
  void apply_race(Race& race, std::vector<Child> children);
  void apply_in_doubt(Userfaultfd::Message event);
  std::vector<uintptr_t> pages_at_stake(const LayoutRace::Change& change);

  // Children: address_space_forks.cc.
  bool fork_is_under_way() const;
  Child receive_child(Fd child_faults);
  void release_child(Child& child);
  void add_child(Child child, PageMap map);
  bool wait_for_doorbell() const;
  Fd answer_doorbell();
  void wait_for_echo() const;

  Family& family_;
  const Ties ties_;
  Name name_{};
  std::atomic<bool> named_ = false;
  std::atomic<pid_t> process_ = 0;
  std::atomic<std::shared_ptr<const Foothold>> foothold_;

  std::atomic<Instant> emptied_at_{};
  Inbox inbox_;

  LayoutLock lock_;
  PageMap map_;
  Doubt doubt_;
  LayoutCalls calls_;
  Instant last_race_{};
  int races_in_a_row_ = 0;  // Since the layout was last seen at rest.
  std::vector<Departing> departures_;
};

}  // namespace spillway::pager
