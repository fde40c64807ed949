#pragma once

#include <atomic>
#include <vector>

#include "base/size.h"
#include "pager/pages/slots.h"

namespace spillway::pager {

// Lets a parent and its children share one slot for a page that was resident when they forked. Each
// evicts its own copy, so the slots of recent evictions are remembered by address and contents.
// They are only hints, hold no reference, and may be forgotten. Thread-safe.
class Twins {
 public:
  explicit Twins(Slots& slots) : slots_(slots) {}

  // Until then there can be none, and nothing is remembered.
  void note_fork() { possible_ = true; }

  void remember(uintptr_t page, const Fingerprint& fingerprint, Slot slot) {
    if (possible_) {
      recent_[place_of(page, fingerprint)] = slot;
    }
  }

  // A new reference to a slot with these contents, or kNoSlot.
  Slot find(uintptr_t page, const Fingerprint& fingerprint) {
    const Slot slot = possible_ ? recent_[place_of(page, fingerprint)].load() : kNoSlot;
    return slots_.share_if_it_holds(slot, fingerprint) ? slot : kNoSlot;
  }

 private:
  static constexpr size_t kPlaces = 1 << 16;

  static size_t place_of(uintptr_t page, const Fingerprint& fingerprint) {
    return (fingerprint[0] + page / kPageSize) % kPlaces;
  }

  Slots& slots_;
  std::atomic<bool> possible_ = false;
  std::vector<std::atomic<Slot>> recent_ = std::vector<std::atomic<Slot>>(kPlaces);
};

}  // namespace spillway::pager
