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
  Shadows(AddressSpaces& spaces, size_t most);
  ~Shadows();

  // A server that is not a shadow has served a fault. Makes it one if that seems worthwhile; it
  // must then call end().
  Shadow* consider(const AddressSpaces::Pointer& space, pid_t inner_thread);
  void end(Shadow& shadow);

  Shadow::Manner manner() const;

  // A thread may have no shadow because the cores are busy, or its faults slow. Its pointers are
  // worth following all the same, so then any server may use its trail for one fault.
  void note_lone_fetch(Duration took);
  void use_trail(const AddressSpace& space, pid_t inner_thread,
                 const std::function<void(Trail&)>& use);

 private:
  struct Post {
    Post(const AddressSpaces::Pointer& space, pid_t inner_thread, pid_t thread,
         std::optional<Trail> trail)
        : shadow(space, inner_thread, thread, std::move(trail)) {}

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
  };

  // A thread that has lost its shadow usually gets another soon.
  struct SpareTrail {
    Trail trail;
    const AddressSpace* space;
    pid_t inner_thread;
    Instant since;
  };

  using SpareTrails = std::multimap<pid_t, SpareTrail>;

  std::optional<Trail> take_spare_trail(pid_t thread);
  SpareTrails::node_type take_or_open_trail(const AddressSpace& space, pid_t inner_thread);
  SpareTrails take_expired_trails(Instant now);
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
  std::atomic<int> slowness_ = 0;  // Slow fetches lately, less quick ones.

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Post> posts_;
  SpareTrails spare_trails_;
  std::vector<const AddressSpace*> left_to_shadows_;  // No other server listens to these.
  std::array<Sighting, 64> sightings_{};
  int64_t credit_ = 0;  // In faults: what shadows have gained lately, less what starving has cost.
  Duration yield_for_{};
  uint64_t trails_missed_ = 0;
  bool sentry_is_off_duty_ = false;
  bool closed_ = false;
  std::thread sentry_;
};

}  // namespace spillway::pager
