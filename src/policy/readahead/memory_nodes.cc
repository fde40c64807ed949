#include "policy/readahead/memory_nodes.h"

#include <linux/mempolicy.h>
#include <sys/syscall.h>

#include <vector>

#include "base/text.h"
#include "container/procfs.h"
#include "os/kernel_settings.h"

namespace spillway::policy {

bool allocate_on_nodes_of(pid_t process) {
  static const std::string all_nodes = read_kernel_setting("/sys/devices/system/node/possible");
  if (all_nodes.empty() || all_nodes == "0") {
    return true;
  }
  constexpr std::string_view kLabel = "\nMems_allowed:\t";
  const std::string status = read_file(proc_path(process, "status")).value_or("");
  const size_t label = status.find(kLabel);
  if (label == std::string::npos) {
    return !status.empty();  // The kernel has no cpusets.
  }
  const std::string_view rest = std::string_view(status).substr(label + kLabel.size());
  // The text has words of 32 bits, the highest first. The call ignores the last bit it is given.
  std::vector<uint32_t> mask;
  for (const std::string_view word : split(rest.substr(0, rest.find('\n')), ',')) {
    mask.insert(mask.begin(), static_cast<uint32_t>(to_number(word, 16)));
  }
  const size_t bits = 32 * mask.size() + 1;
  mask.push_back(0);  // The kernel reads whole words of 64.
  return ::syscall(SYS_set_mempolicy, MPOL_BIND, mask.data(), bits) == 0;
}

}  // namespace spillway::policy
