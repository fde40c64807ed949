#include "pager/eviction/evictor.h"

#include "os/threads.h"
#include "pager/eviction/sweep.h"
#include "pager/faults/held_mutexes.h"

namespace spillway::pager {
namespace {

// With nothing evicted for this long, it is not going to happen by trying harder.
constexpr Duration kStarvedAfter = 200ms;

}  // namespace

Evictor::Evictor(Services& services, size_t threads)
    : services_(services), victims_(services.spaces) {
  for (size_t lane = 0; lane < std::min(threads, Helper::kStagingLanes); ++lane) {
    threads_.push_back(start_thread("evictor", [this, lane] { work(Lane{lane}); }));
  }
}

Evictor::~Evictor() {
  closed_ = true;
  services_.room.close();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

std::unique_lock<std::shared_timed_mutex> Evictor::pause(Duration patience) {
  pause_wanted_ = true;
  std::unique_lock lock(sweeping_, std::chrono::system_clock::now() + patience);
  pause_wanted_ = false;
  return lock;
}

// The first thread does it all as long as it keeps up.
void Evictor::work(const Lane& lane) {
  Room& room = services_.room;
  const bool first = lane.number == 0;
  while (!closed_ && room.wait_for(first ? Room::Need::kShortage : Room::Need::kFallingBehind)) {
    const Instant woke_at = monotonic_now();
    while (!closed_) {
      const Room::Reading reading = room.measure();
      const bool enough =
          reading.unpromised() >= (first ? reading.levels.plenty : reading.levels.reserve);
      if (enough && first && sweep(victims_.next_to_sample(), lane)) {
        continue;
      }
      if (enough) {
        break;
      }
      if (!sweep(victims_.next(), lane)) {
        std::this_thread::sleep_for(500us);
      }
      const Duration fruitless = monotonic_now() - std::max(woke_at, progress_at_.load());
      if (first) {
        room.set_starved(fruitless > kStarvedAfter);
      }
      if (room.starved() || pause_wanted_) {
        std::this_thread::sleep_for(first ? 5ms : 50ms);
      }
    }
    room.set_starved(false);
  }
}

// False if there was none.
bool Evictor::sweep(const std::optional<Victim>& victim, const Lane& lane) {
  const std::shared_lock lock(sweeping_);
  if (!victim || closed_) {
    return false;
  }
  const auto alone =
      victim->thorough() ? std::unique_lock(thorough_) : std::unique_lock<std::mutex>();
  const auto foothold = victim->space->foothold();
  const Sweep::Outcome outcome = Sweep(services_, *victim, *foothold, lane).run();
  fetch_held_mutexes(services_, victim->space, *foothold->helper);
  victims_.finish(*victim, outcome.some_were_shared);
  if (outcome.evicted > 0) {
    progress_at_ = monotonic_now();
  }
  services_.eviction_payoff = victims_.recent_payoff();
  services_.bytes_out = victims_.bytes_out();
  return true;
}

}  // namespace spillway::pager
