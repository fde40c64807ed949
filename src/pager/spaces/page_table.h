#pragma once

#include <memory>

#include "pager/spaces/page_map.h"
#include "pager/spaces/uffd_handles.h"

// Each private page that is out has a *marker* in its process's page table: the entry that
// write-protects a missing page. The kernel treats it as it would the page. An unmapping or
// MADV_DONTNEED destroys it, a move takes it along, and a fork copies it unless the mapping is
// wiped. So it shows what became of the page, whatever the events say and in whichever order.
//
// A marker can outlive its page's slot, as after MADV_FREE. It then stands for zeros.
namespace spillway::pager {

// What the page table of one address space shows.
class PageTable {
 public:
  virtual ~PageTable() = default;

  virtual RangeSet with_markers(const RangeSet& among) = 0;
  // With a marker, or a page.
  virtual RangeSet occupied(const RangeSet& among) = 0;
  // Whether the range lies within one registered mapping.
  virtual bool is_registered(Range range) = 0;
  // Whether a change has begun that could have misled the answers so far.
  virtual bool is_changing() { return false; }
};

// Asks through a userfaultfd, and so works for a child that has no process yet. It takes a page for
// a marker, and maps the zero page where it finds neither: never ask it of an unmarked page.
class ProbedPageTable : public PageTable {
 public:
  explicit ProbedPageTable(const Userfaultfd& faults) : faults_(faults) {}

  RangeSet with_markers(const RangeSet& among) override { return occupied(among); }
  RangeSet occupied(const RangeSet& among) override;
  bool is_registered(Range range) override;

 protected:
  const Userfaultfd& faults_;

 private:
  RangeSet filled_;  // By earlier questions.
};

// Reads /proc/PID/pagemap. The answers hold only if no event is on its way afterwards.
class ViewedPageTable : public ProbedPageTable {
 public:
  // With no view, it probes.
  ViewedPageTable(const UffdHandles& handles, std::shared_ptr<const MemoryView> view)
      : ProbedPageTable(handles.faults),
        fork_barrier_(handles.fork_barrier),
        name_page_(Range::of_pages(handles.name_page, 1)),
        view_(std::move(view)) {}

  RangeSet with_markers(const RangeSet& among) override;
  RangeSet occupied(const RangeSet& among) override;
  bool is_registered(Range range) override;
  bool is_changing() override;

 private:
  RangeSet with_entries(const RangeSet& among, bool or_pages);

  const Userfaultfd& fork_barrier_;
  const Range name_page_;
  const std::shared_ptr<const MemoryView> view_;
};

// Gives these pages of a region their markers, or notes in the map that they have none. The kernel
// refuses while an event is on its way. No event may have been read that the map does not show.
void mark(PageMap& map, uintptr_t base, Region& region, const PageSet& pages,
          const Userfaultfd& faults);
// Tries again for all that have none. It needs the LayoutLock exclusively.
void mark_the_rest(PageMap& map, const Userfaultfd& faults);

}  // namespace spillway::pager
