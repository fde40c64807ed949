#pragma once

// What the files of a volume's state are made of; see docs/state-format.md.

#include <algorithm>
#include <atomic>

#include "base/bits.h"
#include "env/state_store.h"
#include "protocol/messages.h"

namespace spillway {

// Raise it with any change to what a file holds, and keep reading the earlier ones: an upgrade
// revives the volumes of the program that it replaces.
constexpr uint32_t kStateVersion = 1;

// One file: a part that never changes and has a checksum, and then a part that is changed in place.
class StateFile {
 public:
  static Status write(StateStore& store, const std::string& name, Bytes fixed, Bytes changing = {});
  // One that every release refuses, as of a version that it does not know.
  static Status write_unreadable(StateStore& store, const std::string& name);
  // Fails, and changes nothing, if it is of an unknown version or its fixed part is damaged.
  static Result<StateFile> open(StateStore& store, const std::string& name);

  Bytes fixed() const { return fixed_; }
  MutableBytes changing() const { return changing_; }  // Aligned for any integer.
  uint64_t size() const { return file_.bytes.size(); }

 private:
  MappedFile file_;
  Bytes fixed_;
  MutableBytes changing_;
};

Error damaged_state(std::string_view file);

// The T with which `bytes` begin, if they are long enough.
template <Plain T>
std::optional<T> decode_front(Bytes bytes) {
  return decode<T>(bytes.first(std::min(bytes.size(), sizeof(T))));
}

// SIGKILL stops a thread between two instructions, so only the compiler could make a store seem to
// overtake an earlier one. This is one store that nothing is moved across.
inline void store_in_order(uint64_t& word, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(word).store(value, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// Spreads every bit of `value` over the result. It is for finding accidents, not forgeries.
constexpr uint64_t scramble(uint64_t value) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const uint64_t product = ((value ^ (value >> 32)) + 1) * kGoldenRatio;
  return product ^ (product >> 29);
}

// A number of 40 bits that shares a word with its own checksum, so that one store changes both.
// Thread-safe.
class CheckedNumber {
 public:
  explicit CheckedNumber(uint64_t value = 0) : word_(word_for(value)) {}

  bool is_sound() const { return word_ == word_for(value()); }
  uint64_t value() const { return std::atomic_ref(word_).load() & kValueBits; }
  void set(uint64_t value) { store_in_order(word_, word_for(value)); }
  void raise_to(uint64_t least) {
    const std::atomic_ref word(word_);
    uint64_t seen = word.load();
    while ((seen & kValueBits) < least && !word.compare_exchange_weak(seen, word_for(least))) {
    }
  }
  // Returns the value from before.
  uint64_t increment() {
    const std::atomic_ref word(word_);
    uint64_t seen = word.load();
    while (!word.compare_exchange_weak(seen, word_for((seen & kValueBits) + 1))) {
    }
    return seen & kValueBits;
  }

 private:
  static constexpr uint64_t kValueBits = low_bits(40);

  static uint64_t word_for(uint64_t value) { return value | (scramble(value) & ~kValueBits); }

  mutable uint64_t word_;  // Until C++26, an atomic_ref cannot read what is const.
};

// The checksum of a set that changes in place: the sum of its elements' hashes. It cannot change in
// the same instruction as the set, so during a change it vouches for both the old and the new sum.
class SetChecksum {
 public:
  bool vouches_for(uint64_t sum) const {
    return kOfNothing + sum == settled_ || kOfNothing + sum == pending_;
  }

  // Call it just before the one step that adds an element, or removes one, and settle() after that.
  void will_add(uint64_t hash) { store_in_order(pending_, settled_ + hash); }
  void will_remove(uint64_t hash) { store_in_order(pending_, settled_ - hash); }
  void settle() { store_in_order(settled_, pending_); }
  // Ends a change that was cut short. `sum` must be one that it vouches for.
  void settle_on(uint64_t sum) {
    store_in_order(settled_, kOfNothing + sum);
    store_in_order(pending_, kOfNothing + sum);
  }

 private:
  // Or a file that has been zeroed would pass for an empty set.
  static constexpr uint64_t kOfNothing = 0x5555555555555555;

  uint64_t settled_ = kOfNothing;
  uint64_t pending_ = kOfNothing;
};

}  // namespace spillway
