#include "pager/pages/slots.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"

namespace spillway::pager {

Slots::Entry& Slots::entry(Slot slot) const {
  const auto number = static_cast<uint32_t>(slot);
  const Branch& branch = *branches_[number / kFanOut / kFanOut];
  return (*branch[number / kFanOut % kFanOut])[number % kFanOut];
}

Slot Slots::add_slot() {
  CHECK(last_slot_ < UINT32_MAX);
  const uint32_t number = ++last_slot_;
  auto& branch = branches_[number / kFanOut / kFanOut];
  if (!branch) {
    branch = std::make_unique<Branch>();
  }
  if (auto& leaf = (*branch)[number / kFanOut % kFanOut]; !leaf) {
    leaf = std::make_unique<Leaf>();
  }
  return Slot{number};
}

void Slots::push(Slot& list, Slot slot) {
  entry(slot).detail[0] = static_cast<uint32_t>(std::exchange(list, slot));
}

Slot Slots::pop(Slot& list) {
  return std::exchange(list, Slot{entry(list).detail[0]});
}

void Slots::allocate(std::span<Slot> slots) {
  const std::lock_guard lock(mutex_);
  for (Slot& slot : slots) {
    slot = free_ == kNoSlot ? add_slot() : pop(free_);
    entry(slot).word.store(1, std::memory_order_relaxed);
  }
  in_use_ += slots.size();
  most_in_use_ = std::max<uint64_t>(most_in_use_, in_use_);
}

void Slots::share(std::span<const Slot> slots) {
  for (const Slot slot : slots) {
    if (slot != kNoSlot) {
      CHECK((entry(slot).word++ & kReferences) > 0);
    }
  }
}

void Slots::release(std::span<const Slot> slots) {
  constexpr size_t kGarbageBatch = 256;
  std::unique_lock lock(mutex_, std::defer_lock);
  bool batch_is_new = false;
  for (Slot slot : slots) {
    while (slot != kNoSlot) {
      const uint32_t before = entry(slot).word--;
      CHECK((before & kReferences) > 0);
      if ((before & kReferences) > 1) {
        break;
      }
      if (!lock) {
        lock.lock();
      }
      --in_use_;
      if (state_in(before) == State::kAlias) {  // The volume has never heard of it.
        push(free_, std::exchange(slot, original_of(slot)));
      } else {
        push(garbage_, std::exchange(slot, kNoSlot));
        batch_is_new |= ++garbage_size_ == kGarbageBatch;
      }
    }
  }
  if (batch_is_new) {
    lock.unlock();
    on_garbage_();
  }
}

bool Slots::share_if_it_holds(Slot slot, const Fingerprint& fingerprint) {
  if (slot == kNoSlot) {
    return false;
  }
  uint32_t word = entry(slot).word;
  do {
    if ((word & kReferences) == 0 ||
        (state_in(word) != State::kBuffered && state_in(word) != State::kStored)) {
      return false;
    }
  } while (!entry(slot).word.compare_exchange_weak(word, word + 1));
  const bool holds = has_fingerprint(slot, fingerprint);
  if (!holds) {
    release(std::array{slot});
  }
  return holds;
}

void Slots::set_fingerprint(Slot slot, const Fingerprint& fingerprint) {
  entry(slot).detail = std::bit_cast<decltype(Entry::detail)>(fingerprint);
}

void Slots::set_original(Slot alias, Slot original) {
  share(std::array{original});
  entry(alias).detail[0] = static_cast<uint32_t>(original);
}

// It is stored, as far as the volume is concerned, with a fingerprint that no page will have.
void Slots::set_lost(Slot slot) {
  set_fingerprint(slot, {});
  advance(std::array{slot}, State::kStored);
}

bool Slots::is_lost(Slot slot) const {
  return slot != kNoSlot && state_of(slot) == State::kStored && has_fingerprint(slot, {});
}

void Slots::advance(std::span<const Slot> slots, State state) {
  for (const Slot slot : slots) {
    const auto steps = static_cast<uint32_t>(state) - static_cast<uint32_t>(state_of(slot));
    entry(slot).word += steps << kStateShift;
  }
  const std::lock_guard lock(mutex_);
  advanced_.notify_all();
}

Slot Slots::original_of(Slot slot) const {
  return slot != kNoSlot && state_of(slot) == State::kAlias ? Slot{entry(slot).detail[0]} : slot;
}

std::optional<Fingerprint> Slots::fingerprint_in(Slot slot) const {
  const Slot original =
      slot == kNoSlot || state_of(slot) == State::kUnread ? kNoSlot : original_of(slot);
  return original == kNoSlot ? std::nullopt
                             : std::optional(std::bit_cast<Fingerprint>(entry(original).detail));
}

bool Slots::has_fingerprint(Slot slot, const Fingerprint& fingerprint) const {
  return std::bit_cast<Fingerprint>(entry(slot).detail) == fingerprint;
}

bool Slots::wait_while(std::span<const Slot> slots, State state) {
  const auto all_past = [&] {
    while (!slots.empty() && (slots[0] == kNoSlot || state_of(slots[0]) != state)) {
      slots = slots.subspan(1);
    }
    return slots.empty();
  };
  if (!all_past()) {
    std::unique_lock lock(mutex_);
    advanced_.wait(lock, [&] { return all_past() || abandoned_; });
  }
  return slots.empty();
}

void Slots::abandon() {
  const std::lock_guard lock(mutex_);
  abandoned_ = true;
  advanced_.notify_all();
}

std::vector<Slot> Slots::take_garbage(size_t most) {
  const std::lock_guard lock(mutex_);
  std::vector<Slot> taken;
  while (garbage_ != kNoSlot && taken.size() < most) {
    taken.push_back(pop(garbage_));
  }
  garbage_size_ -= taken.size();
  return taken;
}

void Slots::recycle(std::span<const Slot> slots) {
  const std::lock_guard lock(mutex_);
  for (const Slot slot : slots) {
    push(free_, slot);
  }
}

}  // namespace spillway::pager
