#include "policy/eviction/system_ram.h"

#include <algorithm>

#include "base/text.h"

namespace spillway::policy {

// Memory that a driver has added is indented, and has that driver's name after the label.
SystemRam::SystemRam(std::string_view iomem) {
  for (std::string_view line : split(iomem, '\n')) {
    if (line.find(" : System RAM") != std::string_view::npos) {
      line.remove_prefix(line.find_first_not_of(' '));
      ranges_.push_back({to_number(line, 16), to_number(line.substr(line.find('-') + 1), 16) + 1});
    }
  }
}

bool SystemRam::has_page(uint64_t address) const {
  return std::ranges::any_of(
      ranges_, [address](Range range) { return range.covers(Range::of_pages(address, 1)); });
}

}  // namespace spillway::policy
