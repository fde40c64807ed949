#pragma once

#include <condition_variable>
#include <list>
#include <map>
#include <thread>

#include "pager/faults/shadow.h"

namespace spillway::pager {

// Decides which threads get a Shadow, and in what manner. Thread-safe.
//
// A sentry frees the shadows that starve in the idle class. Where that costs more than it gains,
// they yield instead for a while: with the cores busy, there is no free one to lose a thread to.
class Shadows {
 public:
  // A thread that has lost its shadow usually gets another soon.
  struct SpareRing {
    FaultRing ring;
    Instant since;
    PointerWalks walks{};
  };

  using SpareRings = std::multimap<pid_t, SpareRing>;

  Shadows(AddressSpaces& spaces, size_t most);
  ~Shadows();

  // A server that is not a shadow has served a fault. Makes it one if that seems worthwhile; it
  // must then call end().
  Shadow* consider(const AddressSpaces::Pointer& space, pid_t inner_thread);
  void end(Shadow& shadow);

  // On busy cores a thread may have no shadow, so any server may borrow its ring for one fault.
  // Empty if that does not seem worthwhile.
  SpareRings::node_type borrow_ring(const AddressSpace& space, pid_t inner_thread);
  void return_ring(SpareRings::node_type ring);

  Shadow::Manner manner() const;

 private:
  struct Post {
    Post(const AddressSpaces::Pointer& space, pid_t inner_thread, pid_t thread,
         std::optional<FaultRing> ring)
        : shadow(space, inner_thread, thread, std::move(ring)) {}

    Shadow shadow;
    uint64_t steps_at_round = 0;
    std::optional<uint64_t> steps_at_miss;  // When another server last served its thread.
    Instant missing_since{};
  };

  struct Sighting {
    const AddressSpace* space = nullptr;
    pid_t thread = 0;
    Instant at{};
    int streak = 0;
    std::optional<pid_t> outer_thread;
  };

  std::optional<FaultRing> take_spare_ring(pid_t thread);
  Sighting& sighting_of(pid_t inner_thread);
  bool faults_often(const AddressSpace& space, pid_t inner_thread, Instant now);
  bool several_fault(Instant now) const;
  void note_starved(Shadow& shadow, Instant now);
  bool wait_for_posts(std::unique_lock<std::mutex>& lock);
  void keep_watch();
  void inspect(Shadow& shadow, Instant now);
  void arrange_listening(const AddressSpace& space, uint64_t steps, Instant now);

  AddressSpaces& spaces_;
  const size_t most_;
  cpu_set_t all_cores_{};
  std::atomic<Instant> yield_until_{};

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Post> posts_;
  SpareRings spare_rings_;
  std::vector<const AddressSpace*> left_to_shadows_;  // No other server listens to these.
  std::array<Sighting, 64> sightings_{};
  int64_t credit_ = 0;  // In faults: what shadows have gained lately, less what starving has cost.
  Duration yield_for_{};
  bool sentry_rests_ = false;  // Then nobody would close a spare ring.
  bool closed_ = false;
  std::thread sentry_;
};

}  // namespace spillway::pager
