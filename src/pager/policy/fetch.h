#pragma once

#include <functional>
#include <vector>

#include "pager/pages/page_set.h"
#include "pager/policy/heat.h"

namespace spillway::pager {

// All that the read-ahead policy sees of a process, during one fault.
class PageView {
 public:
  // The pages of a region that nobody has sent for, and that are of the fault's own kind: paged
  // out, or never written.
  virtual PageSet missing(uintptr_t base) = 0;
  // Does nothing if there is no such region.
  virtual void update_heat(uintptr_t base, const std::function<void(Heat&)>& update) = 0;

 protected:
  ~PageView() = default;
};

// The pages to bring in because of one fault, in the order in which they will be needed.
struct Fetch {
  struct Part {
    uintptr_t base;
    PageSet pages;
  };

  void add(uintptr_t page) {
    if (parts.empty() || parts.back().base != region_of(page)) {
      parts.push_back({region_of(page)});
    }
    parts.back().pages.add(index_in_region(page));
  }
  // The pages that are added next are not to hold up those before.
  void end_part() { parts.push_back({parts.empty() ? 0 : parts.back().base}); }

  std::vector<Part> parts;  // The faulting page is in the first, unless it was on its way already.
  bool continues_run = false;
  bool backwards = false;
  bool random = false;  // The fault continues no pattern, and few pages come with it.
};

}  // namespace spillway::pager
