#include "policy/mappings.h"

#include <fstream>
#include <string>

#include "base/text.h"
#include "container/procfs.h"

namespace spillway::policy {

std::vector<Mapping> read_mappings(pid_t process, uintptr_t last) {
  enum Column : uint8_t { kAddresses, kAccess, kOffset, kDevice, kInode };
  std::vector<Mapping> mappings;
  std::ifstream maps(proc_path(process, "maps"));
  for (std::string line; std::getline(maps, line);) {
    const std::vector<std::string_view> columns = split(line, ' ');
    const uintptr_t start = to_number(line, 16);
    if (start > last || columns.size() <= kInode) {
      break;
    }
    const std::string_view end = columns[kAddresses].substr(line.find('-') + 1);
    // The inode of System V memory is its id, which can be zero.
    mappings.push_back({.range = {start, to_number(end, 16)},
                        .has_file = columns[kDevice] != "00:00" || columns[kInode] != "0"});
  }
  return mappings;
}

}  // namespace spillway::policy
