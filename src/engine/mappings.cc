#include "engine/mappings.h"

#include "base/text.h"
#include "container/procfs.h"

namespace spillway::engine {

std::vector<Mapping> mappings_with(pid_t thread, std::string_view field) {
  const std::string smaps = read_file(proc_path(thread, "smaps")).value_or("");
  std::vector<Mapping> found;
  Mapping mapping;
  for (const std::string_view line : split(smaps, '\n')) {
    const std::vector<std::string_view> words = split(line, ' ');
    if (const size_t dash = words.at(0).find('-'); dash != std::string_view::npos) {
      mapping = {.range = {to_number(line, 16), to_number(line.substr(dash + 1), 16)},
                 .is_shared = words.at(1).ends_with('s'),
                 .offset = to_number(words.at(2), 16)};
    } else if (words[0] == field && words.at(1) != "0") {
      found.push_back(mapping);
    }
  }
  return found;
}

}  // namespace spillway::engine
