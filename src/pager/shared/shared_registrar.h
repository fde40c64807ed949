#pragma once

#include <condition_variable>
#include <set>
#include <thread>

#include "pager/accounting/memory_budget.h"
#include "pager/shared/open_guard.h"

namespace spillway::pager {

// Finds a container's anonymous shared memory and makes it evictable. A mapping that is not
// registered would fill an evicted page with zeros, so that takes two steps: showing that every
// process on the host that maps the object has the pager's userfaultfd, and registering the object
// in all of those. A new mapping of it can only come from one of them, by fork or mremap, and is
// then registered too.
//
// That stops processes and waits for them, so it has a thread of its own. It starts that only for a
// container that has shared memory. One thread may call it.
class SharedRegistrar {
 public:
  SharedRegistrar(const Cgroup& cgroup, SharedObjects& objects, const SpaceRegistry& spaces,
                  MemoryBudget& budget)
      : cgroup_(cgroup), objects_(objects), spaces_(spaces), budget_(budget) {}
  ~SharedRegistrar();

  // Call it after each scan of the processes. It waits for nothing.
  void review(const MemoryBudget::Reading& reading);

  // Whether some shared memory is not evictable yet, for no reason that is likely to last.
  bool is_hopeful() const { return hopeful_; }
  // Until when the container had better wait for that than use up its reserve.
  Instant expected_until() const { return expected_until_; }

 private:
  enum class Obstacle : uint8_t {
    kPagersOwn,  // It has yet to try, or to get through the host's processes.
    kBusyProcess,
    kLasting,
  };
  // An object that is not evictable yet.
  struct Candidate {
    Instant first_seen{};
    Instant try_after{};
    Obstacle obstacle = Obstacle::kPagersOwn;
    bool reported = false;
    std::weak_ptr<PagedSpace> seen_in;
    Mapping seen_as;
    uint64_t opens = 0;  // Its object's, when nobody had the file open.
  };

  void work();
  void release_unmapped_objects();
  void register_new_objects();
  std::set<uint64_t> due_candidates();
  void publish_prospects();
  void note_failure(uint64_t inode, Obstacle obstacle, const Error& error);
  void await_unheard_forks(const std::function<bool(uint64_t inode)>& is_in_question) const;
  Status await_forks_under_way() const;
  Status check_sharer(pid_t process, pid_t thread) const;
  void leave_out_those_shared_with_strangers(std::set<uint64_t>& inodes);
  bool register_in(PagedSpace& space, const MemoryView& view, const std::set<uint64_t>& inodes);
  Result<SharedObject::Detector> take_on(uint64_t inode);
  Status make_evictable(SharedObject& object, SharedObject::Detector detector);

  const Cgroup& cgroup_;
  SharedObjects& objects_;
  const SpaceRegistry& spaces_;
  MemoryBudget& budget_;
  // Only its own thread touches these three.
  std::unique_ptr<OpenGuard> open_guard_;
  std::map<uint64_t, Candidate> candidates_;  // By inode.
  std::string last_reported_;                 // One reason may apply to thousands.

  std::atomic<bool> hopeful_ = false;
  std::atomic<Instant> expected_until_{};

  std::mutex mutex_;
  std::condition_variable woken_;
  bool review_wanted_ = false;
  bool memory_is_short_ = false;
  bool closed_ = false;
  std::thread thread_;
};

}  // namespace spillway::pager
