#include "policy/mappings.h"

#include <sys/sysmacros.h>

#include <fstream>
#include <string>

#include "base/text.h"
#include "container/procfs.h"

namespace spillway::policy {

std::vector<Mapping> read_mappings(pid_t process, uintptr_t last) {
  enum Column : uint8_t { kAddresses, kAccess, kOffset, kDevice };
  std::vector<Mapping> mappings;
  std::ifstream maps(proc_path(process, "maps"));
  for (std::string line; std::getline(maps, line);) {
    const std::vector<std::string_view> columns = split(line, ' ');
    const uintptr_t start = to_number(line, 16);
    if (start > last || columns.size() <= kDevice) {
      break;
    }
    const auto second_number = [](std::string_view pair) {
      return to_number(pair.substr(pair.find_first_of("-:") + 1), 16);
    };
    mappings.push_back(
        {.range = {start, second_number(columns[kAddresses])},
         .device = makedev(to_number(columns[kDevice], 16), second_number(columns[kDevice]))});
  }
  return mappings;
}

}  // namespace spillway::policy
