#pragma once

#include "base/bytes.h"
#include "pager/eviction/vetting.h"
#include "pager/services/services.h"

namespace spillway::pager {

// What one evicting thread has to itself.
struct Lane {
  size_t number;  // Of the staging area that it uses in every process.
  Buffer buffer{kRegionBytes};
};

// The way out, for some pages of one region: the helper moves them into its staging area, which no
// thread of the program can reach, and only then are they read, compared and paged out. A page that
// the kernel will not move stays where it is.
//
// The pages count as out, each in a new slot, from the moment that they have moved. So all the rest
// needs no lock, and the layout may change meanwhile.
class Departure {
 public:
  enum class Grain : uint8_t {
    kRuns,  // Fast, but a page that cannot move holds back the rest of its run.
    kSinglePages
  };

  Departure(Services& services, AddressSpace& space, const Foothold& foothold, uintptr_t base,
            const Lane& lane)
      : services_(services),
        slots_(services.backing.slots()),
        space_(space),
        foothold_(foothold),
        base_(base),
        lane_(lane.number),
        staging_(foothold.helper->staging(lane.number)),
        buffer_(lane.buffer.data()) {}

  // Evicts what it can of `pages`, and returns those. Takes the locks that it needs. Call it once.
  PageSet run(const PageSet& pages, Grain grain);

 private:
  // Out of the program's reach.
  void move_to_staging(const PageSet& pages, Grain grain);
  bool try_beside_faults(const PageSet& pages, Grain grain);
  void move_exclusively(const PageSet& pages, Grain grain);
  std::vector<Range> safe_to_move(const Region& region, const PageSet& pages) const;
  void move(std::span<const Range> runs, Grain grain);
  bool look_at_staging();
  void end_move();
  void vet(const std::function<void()>& settle_layout);
  void record(Region& region);

  // Sorted into zeros, unchanged pages and the rest.
  void read_staging();
  void classify(size_t page, const std::byte* data);
  void publish();
  void page_out();

  Services& services_;
  Slots& slots_;
  AddressSpace& space_;
  const Foothold& foothold_;
  const uintptr_t base_;
  const size_t lane_;
  const Range staging_;
  std::byte* const buffer_;  // The pages to be paged out, one after another.

  bool registered_ = false;  // Whether staging is.
  PageSet moved_;
  std::optional<Vetting> vetting_;  // Only where plain references are possible.
  std::vector<Slot> held_;          // A reference to each of the slots below.
  Region::SlotOfPage new_slots_;
  Region::SlotOfPage old_slots_;

  PageSet zeros_;
  PageSet unchanged_;
  PageSet changed_;
  std::vector<Slot> to_write_;  // Those of `changed_`, in order.
};

}  // namespace spillway::pager
