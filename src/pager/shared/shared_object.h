#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "pager/shared/punch_detector.h"
#include "pager/spaces/paged_space.h"

namespace spillway::pager {

// The memory behind an anonymous shared mapping: a nameless tmpfs file, which any number of
// processes map. A page that is out is a hole in that file. Its page map goes by position rather
// than by address, so forks, moves and unmappings leave it alone. Thread-safe.
class SharedObject {
 public:
  // A page's position is this plus its offset in the file. The policy takes zero for no address.
  static constexpr uint64_t kOrigin = kGiB;

  SharedObject(uint64_t inode, uint64_t bytes, Slots& slots)
      : inode_(inode), bytes_(bytes), map_(slots) {}

  uint64_t inode() const { return inode_; }
  uint64_t bytes() const { return bytes_; }
  Range positions() const { return {kOrigin, kOrigin + bytes_}; }
  // No region is ever erased from it, so a region's own mutex is the only lock that it needs.
  PageMap& map() { return map_; }
  // Visits (base, region) in order, with the region locked.
  void for_each(Range positions, const std::function<void(uintptr_t, Region&)>& visit);

  // Set once every mapping of it is registered. All later ones inherit that. Each page that is out
  // is armed in the detector. That keeps the file, so it must be taken away once no process maps
  // it.
  using Detector = std::shared_ptr<const PunchDetector>;
  Detector detector();
  bool is_evictable();
  // Fails if its file has been opened since opens() said that.
  bool make_evictable(Detector detector, uint64_t opens);
  void drop_detector();

  // For the OpenGuard. It is not evictable from the first call on, nor after the second if the open
  // is allowed. The first says whether it was.
  bool begin_open();
  void end_open(bool allowed);
  uint64_t opens();

  // A page is *read-only* while every mapping has it write-protected, so that no I/O into it can
  // begin. An eviction makes its pages so, and may take only those that still are when it commits.
  // They stay so while they are out and when they come back, until one is written. For these calls
  // the region must be locked, or count the caller among its copies in flight.
  PageSet read_only(uintptr_t base);
  void note_writable(uintptr_t base, const PageSet& pages);
  // The same for all pages. It needs the `event_lock` exclusively instead.
  void note_all_writable();
  // From begin_eviction() on, `pages` count as read-only, and the caller must see to it that they
  // are. It returns those that were not until now.
  PageSet begin_eviction(uintptr_t base, const PageSet& pages);
  void end_eviction(uintptr_t base);
  // A thread asks to write at this position. Returns the positions to unprotect for it. It locks
  // the region itself.
  Range allow_write(uint64_t position);

  // Forgets the pages that have been removed while they were out, so that they read as zeros. No
  // page that is out may be used without it. The region must be locked.
  Status forget_removed(uintptr_t base, Region& region);
  // The same for all regions, which it locks itself.
  Status forget_removed();
  // Waits for any removal that has begun, and forgets these pages if it has taken them all. It
  // needs the `event_lock` exclusively.
  void settle_removal(Range advised);

  // The transfer that brings a page in may be another process's, so it has to be told who waits.
  void add_waiter(const std::shared_ptr<PagedSpace>& space, uintptr_t address, uint64_t position);
  void wake_waiters(uintptr_t base, const PageSet& pages);

  ThreadPolicies policies;
  // A thread has been seen to hold a robust mutex in it, or to await one that inherits priority.
  std::atomic<bool> has_kernel_written_words = false;

 private:
  struct Waiter {
    std::weak_ptr<PagedSpace> space;
    uintptr_t address;
  };

  const uint64_t inode_;
  const uint64_t bytes_;
  PageMap map_;

  SpinMutex mutex_;  // Guards what is below.
  Detector detector_;
  bool being_opened_ = false;
  uint64_t opens_ = 0;
  std::map<uintptr_t, PageSet> read_only_;  // By region, as is the next.
  std::set<uintptr_t> being_evicted_;
  std::multimap<uint64_t, Waiter> waiters_;  // By position.
};

// Where a process had part of an object mapped when it was asked.
struct SharedMapping {
  uint64_t position_of(uintptr_t address) const {
    return address - addresses.start + first_position;
  }
  uintptr_t address_of(uint64_t position) const {
    return position - first_position + addresses.start;
  }
  // These leave out what is not in the mapping.
  Range positions_of(Range range) const;
  Range addresses_of(Range range) const;
  Range positions() const { return positions_of(addresses); }
  // Its addresses, if mremap() extended it in place to the end of the object.
  Range fully_grown() const { return {addresses.start, address_of(object->positions().end)}; }
  // Puts its pages on a copy of the process's page map, as if they were private.
  void copy_into(PageMap& map) const;

  std::shared_ptr<SharedObject> object;
  Range addresses;
  uint64_t first_position = 0;
};

}  // namespace spillway::pager
