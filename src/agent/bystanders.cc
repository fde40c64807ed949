#include "agent/bystanders.h"

#include <algorithm>

#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"
#include "os/service_manager.h"

namespace spillway {

Status check_services_are_closed_to_swap() {
  if (was_booted_by_systemd() &&
      read_setting(root_of_cgroups("memory") / "system.slice" / kSwapMax) == "max") {
    return failure(
        "the host's own services would be paged too; run `systemctl set-property system.slice "
        "MemorySwapMax=0`, and the same for user.slice and init.scope, or set `page_whole_host`");
  }
  return {};
}

Status check_overcommit_is_not_strict() {
  if (read_setting("/proc/sys/vm/overcommit_memory") == "2") {
    return failure(
        "vm.overcommit_memory is 2, and would count swap that only the paged containers can use, "
        "so other programs would be killed where they are now refused memory; set it to 0, or set "
        "`page_whole_host`");
  }
  return {};
}

Status check_no_killer_watches_swap() {
  for (const pid_t process : all_processes()) {
    const std::string name = read_setting(proc_path(process, "comm"));
    if ((name != "earlyoom" && name != "nohang") || !is_daemon_of_host(process)) {
      continue;
    }
    std::string words = read_file(proc_path(process, "cmdline")).value_or("");
    std::erase(words, '\0');
    if (name != "earlyoom" || words.find("-s100") == std::string::npos) {
      return failure(
          "{} acts only when swap runs low too, and would count swap that only the paged "
          "containers can use; stop it, give earlyoom `-s 100,100`, or set `page_whole_host`",
          name);
    }
  }
  return {};
}

}  // namespace spillway
