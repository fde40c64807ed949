#include "pager/evictor.h"

#include "container/procfs.h"
#include "os/threads.h"
#include "pager/sweep.h"

namespace spillway::pager {
namespace {

// With nothing evicted for this long, it is not going to happen by trying harder.
constexpr Duration kStarvedAfter = 200ms;
constexpr Duration kThreadRecordLifetime = 10ms;

}  // namespace

Evictor::Evictor(Services& services)
    : services_(services),
      victims_(services.spaces),
      buffer_(std::make_unique_for_overwrite<std::byte[]>(kRegionBytes)),
      thread_(start_thread("evictor", [this] { work(); })) {}

Evictor::~Evictor() {
  closed_ = true;
  services_.room.close();
  thread_.join();
}

std::unique_lock<std::timed_mutex> Evictor::pause(Duration patience) {
  pause_wanted_ = true;
  std::unique_lock lock(sweeping_, std::chrono::system_clock::now() + patience);
  pause_wanted_ = false;
  return lock;
}

void Evictor::work() {
  Room& room = services_.room;
  while (!closed_ && room.wait_for_shortage()) {
    Instant progress_at = monotonic_now();
    while (!closed_ && !room.measure().replenished()) {
      if (sweep_one()) {
        progress_at = monotonic_now();
      }
      const Duration fruitless = monotonic_now() - progress_at;
      room.set_starved(fruitless > kStarvedAfter);
      if (room.starved() || pause_wanted_ || victims_.exhausted()) {
        std::this_thread::sleep_for(room.starved() ? 5ms : 200us);
      }
    }
    room.set_starved(false);
    victims_.clear();
    thread_records_.clear();
  }
}

bool Evictor::sweep_one() {
  const std::lock_guard lock(sweeping_);
  const auto victim = closed_ ? std::nullopt : victims_.next();
  if (!victim) {
    return false;
  }
  const auto foothold = victim->space->foothold();
  const auto records = thread_records_of(victim->space->process());
  const Sweep::Outcome outcome = Sweep(services_, *victim, *foothold, records, buffer_.get()).run();
  if (outcome.some_were_shared && !victim->relative) {
    victims_.add_relatives_of(*victim);
  }
  if (outcome.evicted > 0) {
    const Duration horizon = services_.eviction_horizon;
    services_.eviction_horizon = horizon + (victim->worth - horizon) / 4;
  }
  return outcome.evicted > 0;
}

std::span<const uintptr_t> Evictor::thread_records_of(pid_t process) {
  ThreadRecords& records = thread_records_[process];
  if (const Instant now = monotonic_now(); now - records.read_at > kThreadRecordLifetime) {
    records = {.read_at = now};
    for (const pid_t thread : threads_of(process)) {
      if (const auto address = thread_record_of(thread)) {
        records.addresses.push_back(*address);
      }
    }
  }
  return records.addresses;
}

}  // namespace spillway::pager
