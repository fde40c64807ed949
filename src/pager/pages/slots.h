#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/spin_mutex.h"
#include "pager/pages/fingerprint.h"
#include "volume/page_store.h"

namespace spillway::pager {

// A slot holds one version of a page of the container, under a page number of the volume. What it
// holds never changes, so a parent and its forked children can share it.
using Slot = PageNumber;
constexpr Slot kNoSlot{0};  // Stands for a page of zeros.

// Counts the references to each slot, and knows where its contents are. Thread-safe. Methods that
// take several slots skip kNoSlot.
//
// A page gets a new slot the moment it leaves its process, before anybody has seen what it holds:
//
//   kUnread --> kBuffered --> kStored      it had changed, and is paged out
//           --> kAlias                     it equals an older slot, or is all zeros
//           --> kStored                    it could not be read; the volume reports it as lost
class Slots {
 public:
  enum class State : uint8_t {
    kUnread,    // In the process's staging area.
    kBuffered,  // In an evicting thread's buffer, until the page-out is acknowledged.
    kStored,
    kAlias,
  };

  // `on_garbage` is called when take_garbage() has a full batch to give. It is not called for
  // fewer, since waking the volume's thread would add a third to a fault's time, so that thread
  // must also poll.
  explicit Slots(std::function<void()> on_garbage) : on_garbage_(std::move(on_garbage)) {}

  // Each new slot is unread, and has one reference.
  void allocate(std::span<Slot> slots);
  void share(std::span<const Slot> slots);
  void release(std::span<const Slot> slots);
  // For a slot that the caller has no reference to, and that may have been reused since. If it is
  // buffered or stored with these contents, the caller gets one.
  bool share_if_it_holds(Slot slot, const Fingerprint& fingerprint);
  // Only a hint.
  uint32_t references(Slot slot) const { return entry(slot).word & kReferences; }

  // For an unread slot. An alias takes its own reference to `original`, which must not be one.
  void set_fingerprint(Slot slot, const Fingerprint& fingerprint);
  void set_original(Slot alias, Slot original);
  // Makes an unread slot one that has no contents.
  void set_lost(Slot slot);
  // Wakes whoever waits for them.
  void advance(std::span<const Slot> slots, State state);

  State state_of(Slot slot) const { return state_in(entry(slot).word); }
  // The slot itself, unless it is an alias. It must have been read.
  Slot original_of(Slot slot) const;
  bool is_lost(Slot slot) const;
  // That of its original. Nothing for zeros, or if it is unread.
  std::optional<Fingerprint> fingerprint_in(Slot slot) const;
  bool has_fingerprint(Slot slot, const Fingerprint& fingerprint) const;

  // Until none is in that state. False if abandon() came first.
  bool wait_while(std::span<const Slot> slots, State state);
  void abandon();

  // Stored slots that nobody refers to any more. Discard their contents, then recycle them.
  std::vector<Slot> take_garbage(size_t most);
  void recycle(std::span<const Slot> slots);

  // The volume has no room for more. For a while, then, resident pages are not to keep slots.
  void note_shortage() { last_shortage_ = monotonic_now(); }
  Instant last_shortage() const { return last_shortage_; }
  bool are_scarce() const {
    constexpr Duration kScarceFor = 60s;
    return last_shortage() != Instant() && monotonic_now() - last_shortage() < kScarceFor;
  }

  uint64_t in_use() const { return in_use_; }
  uint64_t most_in_use() const { return most_in_use_; }

 private:
  static constexpr int kStateShift = 30;
  static constexpr uint32_t kReferences = (uint32_t{1} << kStateShift) - 1;
  static constexpr size_t kFanOut = 2048;

  struct Entry {
    std::atomic<uint32_t> word;  // The state, and the count of references.
    // The fingerprint. In an alias the first word is the original; in a free slot, the next of its
    // list.
    std::array<uint32_t, sizeof(Fingerprint) / sizeof(uint32_t)> detail;
  };
  using Leaf = std::array<Entry, kFanOut>;
  using Branch = std::array<std::unique_ptr<Leaf>, kFanOut>;

  static State state_in(uint32_t word) { return static_cast<State>(word >> kStateShift); }
  Entry& entry(Slot slot) const;
  Slot add_slot();
  void push(Slot& list, Slot slot);
  Slot pop(Slot& list);

  const std::function<void()> on_garbage_;
  // Entries never move, so a thread that has a reference needs no lock.
  std::array<std::unique_ptr<Branch>, (uint64_t{1} << 32) / kFanOut / kFanOut> branches_;

  SpinMutex mutex_;
  std::condition_variable_any advanced_;
  uint32_t last_slot_ = 0;
  Slot garbage_ = kNoSlot;
  size_t garbage_size_ = 0;
  Slot free_ = kNoSlot;
  bool abandoned_ = false;
  std::atomic<Instant> last_shortage_{};
  std::atomic<uint64_t> in_use_ = 0;
  std::atomic<uint64_t> most_in_use_ = 0;
};

}  // namespace spillway::pager
