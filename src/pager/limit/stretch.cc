#include "pager/limit/stretch.h"

#include <algorithm>
#include <span>

namespace spillway::pager {
namespace {

// It is MAP_DROPPABLE, which nothing else tells, or another userfaultfd has it.
bool is_refused_for_good(Range range, const Error& error, const MemoryView& view) {
  return error.code == EBUSY || (error.code == EINVAL &&
                                 view.mapping_from(range.start).value_or(Mapping{}).range == range);
}

void add_both_sides_of(Range refused, Range with_holes, std::span<const Range> unregistered,
                       std::vector<Stretch>& stretches) {
  Stretch below{.with_holes = {with_holes.start, refused.start}};
  Stretch above{.with_holes = {refused.end, with_holes.end}};
  for (const Range range : unregistered) {
    (range.start < refused.start ? below : above).unregistered.push_back(range);
  }
  stretches.push_back(std::move(below));
  stretches.push_back(std::move(above));
}

}  // namespace

// The kernel refuses the whole for one mapping. Those are small, so it is sought from the smallest
// up, and few others are registered without their holes.
bool register_with_holes(Stretch stretch, const Userfaultfd& faults, const MemoryView& view) {
  std::ranges::sort(stretch.unregistered, {}, &Range::bytes);
  bool complete = true;
  for (std::vector left{std::move(stretch)}; !left.empty();) {
    const auto [with_holes, ranges] = std::move(left.back());
    left.pop_back();
    if (ranges.empty() || faults.register_range(with_holes)) {
      continue;
    }
    for (size_t i = 0; i < ranges.size(); ++i) {
      const Status alone = faults.register_range(ranges[i]);
      if (!alone && is_refused_for_good(ranges[i], alone.error(), view)) {
        add_both_sides_of(ranges[i], with_holes, std::span(ranges).subspan(i + 1), left);
        break;
      }
      complete &= static_cast<bool>(alone);
    }
  }
  return complete;
}

}  // namespace spillway::pager
