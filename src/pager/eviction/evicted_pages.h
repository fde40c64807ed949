#pragma once

#include "pager/eviction/page_out_path.h"
#include "pager/spaces/region.h"

namespace spillway::pager {

// Pages of one region that have left the program's reach, be they private or shared. It gives them
// slots, sorts them into zeros, unchanged pages and changed ones, and pages out the last kind. Call
// the methods in their order. Not thread-safe.
class EvictedPages {
 public:
  // `buffer` is as large as a region. The pages to be paged out are gathered at its start.
  EvictedPages(const PageOutPath& path, uintptr_t base, std::byte* buffer)
      : path_(path), slots_(path.backing.slots()), base_(base), buffer_(buffer) {}

  // Gives each page an unread slot. `note_evicted` must pass its argument to
  // Region::note_evicted().
  void record(const PageSet& pages, const std::function<void(Region::SlotOfPage&)>& note_evicted);
  Slot slot_of(size_t page) const { return new_slots_[page]; }
  void check_old_slots();
  // Where the unused part of the buffer begins.
  std::byte* free_space() const { return buffer_ + to_write_.size() * kPageSize; }
  // `data` may lie in the free part of the buffer.
  void classify(size_t page, const std::byte* data);
  // From here on the slots can be read. Those of pages that were not classified count as lost.
  void publish();
  // The region must be locked.
  void tell(Region& region) const;
  // Waits for the acknowledgement, and lets go of the slots.
  void page_out();

 private:
  bool share_with_twin(size_t page, const Fingerprint& fingerprint);

  const PageOutPath path_;
  Slots& slots_;
  const uintptr_t base_;
  std::byte* const buffer_;

  PageSet pages_;
  std::vector<Slot> held_;  // Keeps a reference to each of the slots below.
  Region::SlotOfPage new_slots_;
  Region::SlotOfPage old_slots_;
  bool old_slots_are_readable_ = false;

  PageSet zeros_;
  PageSet unchanged_;
  PageSet twinned_;  // Equal to a page that a relative has evicted.
  PageSet changed_;
  std::vector<Slot> to_write_;  // Those of `changed_`, in order.
};

}  // namespace spillway::pager
