#pragma once

#include <shared_mutex>

#include "pager/shared/shared_object.h"

namespace spillway::pager {

// The shared objects of a container that the pager has taken on. The kernel frees each file with
// its last mapping, which may be its PunchDetector, and then says so. Thread-safe.
class SharedObjects {
 public:
  using Pointer = std::shared_ptr<SharedObject>;

  explicit SharedObjects(Slots& slots) : slots_(slots) {}

  // Nothing else need be asked while this holds, and it costs one load.
  bool empty() const { return count_ == 0; }
  uint64_t ever_added() const { return ever_added_; }
  std::vector<Pointer> all() const;
  Pointer find(uint64_t inode) const;
  uint64_t pages_out() const;

  // Only one thread may call these two. An object is added before any mapping of it is registered.
  Result<Pointer> add(const Fd& file);
  // Drops the objects that the kernel has freed, which frees their slots.
  void drop_gone();

  // Nothing, unless it is a mapping of one of these objects.
  std::optional<SharedMapping> resolve(const Mapping& mapping) const;
  std::vector<SharedMapping> mappings_in(const MemoryView& view) const;

  // Exclusive from before a message is read until it has been applied, since an event's thread goes
  // on meanwhile: to carry out a removal, or to use a new mapping. Shared while a page is copied
  // into an object or punched out of one.
  mutable std::shared_mutex event_lock;
  std::atomic<uint64_t> ever_made_evictable = 0;  // Counted just before.
  // Set after advice that could not be placed, so that the slots of what it removed are freed.
  std::atomic<bool> may_have_removed_pages = false;
  // No shared page is evicted while this is above zero.
  std::atomic<int> dumps_under_way = 0;

 private:
  Slots& slots_;
  Fd deletions_;                     // An inotify instance, once there has been an object.
  std::map<int, uint64_t> watches_;  // The inode behind each of its watches.

  mutable std::shared_mutex mutex_;
  std::map<uint64_t, Pointer> by_inode_;
  std::atomic<size_t> count_ = 0;
  std::atomic<uint64_t> ever_added_ = 0;
};

}  // namespace spillway::pager
