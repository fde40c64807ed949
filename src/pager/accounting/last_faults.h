#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "pager/process/memory/userfaultfd.h"

namespace spillway::pager {

// How far the latest fault of each thread has got, so that the StallMonitor can say why a thread
// waits. Thread-safe, and it neither locks nor allocates. Threads may share a place in the table,
// and then only the last to fault is known.
class LastFaults {
 public:
  enum class Stage : uint8_t {
    kNoRoom,    // It found no room under the limit, and will be raised again.
    kFetching,  // Its page is being read from the volume.
    kFetched,
    kRefused,  // The kernel would not put the page in, so it will be raised again.
  };

  struct Entry {
    uintptr_t page = 0;
    Stage stage = Stage::kFetched;
    uint32_t changes = 0;   // Differs between two calls of of() if anything was noted in between.
    uint32_t refusals = 0;  // The same for kRefused alone.
    int error = 0;          // Of the last refusal.
  };

  // Does nothing without a fault, as for read-ahead.
  void note(const std::optional<Userfaultfd::Fault>& fault, Stage stage, int error = 0) {
    if (fault) {
      constexpr auto kRelaxed = std::memory_order_relaxed;
      Place& place = places_[static_cast<size_t>(fault->thread) % places_.size()];
      place.page.store(fault->page, kRelaxed);
      place.thread.store(fault->thread, kRelaxed);
      place.changes.store(place.changes.load(kRelaxed) + 1, kRelaxed);
      place.stage.store(stage, kRelaxed);
      if (stage == Stage::kRefused) {
        place.refusals.store(place.refusals.load(kRelaxed) + 1, kRelaxed);
        place.error.store(static_cast<uint8_t>(error), kRelaxed);
      }
    }
  }

  // The thread is numbered as in its own PID namespace. While it is faulting, the fields can be
  // those of two successive notes.
  Entry of(pid_t thread) const {
    const Place& place = places_[static_cast<size_t>(thread) % places_.size()];
    return place.thread == thread
               ? Entry{place.page, place.stage, place.changes, place.refusals, place.error}
               : Entry{};
  }

 private:
  struct Place {
    std::atomic<uintptr_t> page;
    std::atomic<pid_t> thread;
    std::atomic<uint32_t> changes;
    std::atomic<uint32_t> refusals;
    std::atomic<Stage> stage;
    std::atomic<uint8_t> error;
  };

  std::array<Place, 1021> places_{};
};

}  // namespace spillway::pager
