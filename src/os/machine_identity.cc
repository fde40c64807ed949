#include "os/machine_identity.h"

#include <fmt/format.h>

#include <set>

#include "os/file.h"

namespace spillway {

std::string hardware_identity(RandomAddresses random) {
  std::set<std::string> parts = {read_file("/sys/class/dmi/id/product_uuid").value_or("")};
  std::error_code problem;
  for (std::filesystem::directory_iterator card("/sys/class/net", problem);
       !problem && card != std::filesystem::directory_iterator(); card.increment(problem)) {
    const bool is_random = read_file(card->path() / "addr_assign_type").value_or("") == "1\n";
    if (::access((card->path() / "device").c_str(), F_OK) == 0 &&
        (!is_random || random == RandomAddresses::kIncluded)) {
      parts.insert(read_file(card->path() / "address").value_or(""));
    }
  }
  return fmt::format("{}", fmt::join(parts, ""));
}

}  // namespace spillway
