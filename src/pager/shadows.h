#pragma once

#include <sched.h>

#include <condition_variable>
#include <list>
#include <thread>

#include "pager/address_spaces.h"

namespace spillway::pager {

// Serves a busily faulting thread from its own core.
//
// Waking an idle core costs more than fetching a page, and an ordinary fault does it twice: once
// for the server, once for the thread. A shadow is a server thread that sits on the faulting
// thread's core in the idle scheduling class. It runs the moment that thread blocks, and since the
// scheduler counts such a core as free, the thread is woken right there and preempts it. The core
// never sleeps, and nothing polls while the program runs.
//
// An idle-class thread starves if anything else wants the core. So a shadow is idle only while it
// holds nothing, a sentry passes on the faults that it misses, and where that keeps happening there
// are no shadows for a while: with the cores busy, there is no idle one to wake anyway.
class Shadows {
 public:
  // One server thread while it shadows. Only that thread may use it.
  class Shadow {
   public:
    Shadow(AddressSpaces::Pointer space, pid_t inner_thread, pid_t thread);

    // Runs `wake` as the idle-class thread, and returns when there may be another fault to serve.
    // False if the shadow is to end.
    bool step_aside(const std::function<void()>& wake);

   private:
    friend Shadows;

    bool follow();

    const AddressSpaces::Pointer space_;
    const pid_t inner_thread_;
    const pid_t self_;
    Fd stat_;
    int cpu_ = -1;
    uint64_t steps_ = 0;
    std::atomic<Instant> aside_since_;  // Instant::max() while it works.
    std::atomic<bool> owes_wake_ = false;
    std::atomic<bool> dismissed_ = false;
    int missed_ = 0;  // Faults of its thread that others served. Guarded by the owner's mutex.
  };

  Shadows(AddressSpaces& spaces, size_t most);
  ~Shadows();

  // A thread that is not a shadow has served a fault. Makes it a shadow if that seems worthwhile;
  // it must then call end() after step_aside() has returned false.
  Shadow* consider(const AddressSpaces::Pointer& space, pid_t inner_thread);
  void end(Shadow* shadow);

 private:
  struct Sighting {
    const AddressSpace* space = nullptr;
    pid_t thread = 0;
    Instant at{};
    int streak = 0;
  };

  bool faults_often(const AddressSpace& space, pid_t inner_thread, Instant now);
  void keep_watch();
  void inspect(Shadow& shadow, Instant now);
  void dismiss(Shadow& shadow);

  AddressSpaces& spaces_;
  const size_t most_;
  cpu_set_t all_cpus_{};

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Shadow> shadows_;
  std::array<Sighting, 64> sightings_{};
  Instant resting_until_{};
  Duration rest_{};
  bool closed_ = false;
  std::thread sentry_;
};

}  // namespace spillway::pager
