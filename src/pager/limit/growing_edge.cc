#include "pager/limit/growing_edge.h"

#include "base/text.h"
#include "os/file.h"

namespace spillway::pager {

bool is_short_of_mappings(size_t count) {
  constexpr size_t kFewInAnyCase = 1000;
  return count > kFewInAnyCase &&
         count > to_number(read_file("/proc/sys/vm/max_map_count").value_or("65530")) / 10 * 9;
}

Range without_growing_edge(const Mapping& mapping, const MemoryView& view, bool short_of_mappings) {
  const auto [start, end] = mapping.range;
  if (mapping.heap) {
    return {start, view.mapping_from(end).value_or(Mapping{}).heap ? end : end - kPageSize};
  }
  const auto continues_at = [&](uintptr_t address) {
    const auto other = short_of_mappings ? view.mapping_from(address) : std::nullopt;
    return other && other->range.contains(address) && other->anonymous &&
           other->protection == mapping.protection;
  };
  const bool below = continues_at(start - 1);
  const bool above = continues_at(end);
  return {above && !below ? start + kPageSize : start, below && !above ? end - kPageSize : end};
}

}  // namespace spillway::pager
