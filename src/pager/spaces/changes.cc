#include "pager/spaces/changes.h"

namespace spillway::pager {

bool is_change(const Message& message) {
  return !std::holds_alternative<Userfaultfd::Fault>(message) &&
         !std::holds_alternative<Forked>(message);
}

Change change_in(const Message& event) {
  if (const auto* move = std::get_if<Remapped>(&event)) {
    return *move;
  }
  const auto* removal = std::get_if<Removed>(&event);
  return removal != nullptr ? Change(*removal) : Change(std::get<Unmapped>(event));
}

Range range_of(const Change& change) {
  const auto* removal = std::get_if<Removed>(&change);
  return removal != nullptr ? removal->range : std::get<Unmapped>(change).range;
}

LayoutRace::Layout layout_of(const Userfaultfd& faults) {
  return [&faults](uintptr_t page) {
    return faults.state_of(Range::of_pages(page, 1)) == Userfaultfd::State::kRegistered;
  };
}

void forget_unregistered_in(PageMap& map, Range within, const Userfaultfd& faults) {
  const auto mapped = [&](Range range) {
    return faults.state_of(range) != Userfaultfd::State::kUnregistered;
  };
  std::vector<Range> absent;
  map.for_each(within, [&](uintptr_t base, const Region& region) {
    if (!region.out.empty() && !mapped(region_range(base))) {
      region.out.for_each([&](size_t page) {
        if (const Range one = Range::of_pages(base + page * kPageSize, 1); !mapped(one)) {
          absent.push_back(one);
        }
      });
    }
  });
  // An mremap that begins during a question also makes the page seem absent. Its event stays unread
  // while we are here, so asking again tells the two apart.
  std::erase_if(absent, mapped);
  for (const Range range : absent) {
    map.forget(range);
  }
}

}  // namespace spillway::pager
