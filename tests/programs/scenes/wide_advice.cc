// A program gives advice about all of its addresses at once.

#include <unistd.h>

#include <fstream>
#include <string>

#include "hazards/hazard.h"

namespace programs {
namespace {

void check_in_a_child(const Pages& pages) {
  join_child(in_child([&] { pages.check_all(); }));
  pages.check_all();
}

HAZARD(every_mapping_is_kept_on_fork) {
  const Pages pages = spilled();
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    size_t dash = 0;
    const uintptr_t start = std::stoul(line, &dash, 16);
    const uintptr_t end = std::stoul(line.substr(dash + 1), nullptr, 16);
    madvise(reinterpret_cast<void*>(start), end - start, MADV_KEEPONFORK);
  }
  check_in_a_child(pages);
}

// The call fails for the holes, but only once it has done the rest.
HAZARD(all_addresses_are_kept_on_fork) {
  const Pages pages = spilled();
  madvise(nullptr, (size_t{1} << 47) - kPage, MADV_KEEPONFORK);
  check_in_a_child(pages);
}

}  // namespace
}  // namespace programs
