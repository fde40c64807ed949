#include "doctor/policy.h"

#include "policy/eviction/eviction.h"
#include "policy/eviction/join_gate.h"

namespace spillway::doctor {

Finding check_policy() {
  const Status possible = policy::Eviction::check();
  if (possible) {
    return good("page tables can be read, so the agent chooses what leaves");
  }
  return warning(
      "cannot read page tables, so the kernel alone chooses what leaves, and paging is slower: " +
          possible.error().message,
      "run as root, on an x86-64 kernel with BTF that is not in lockdown, such as Debian's");
}

Finding check_joins() {
  const Status possible = policy::check_joins();
  if (possible) {
    return good("huge pages are on and this kernel keeps them safely, so pages leave joined");
  }
  return warning(
      "no pages are joined before they leave, so paging is slower: " + possible.error().message,
      policy::check_huge_page_settings()
          ? "update the kernel: on x86-64, those from 6.6 on need the fix for "
            "\"user-space data loss with MADV_FREE and THP\""
          : "echo madvise >/sys/kernel/mm/transparent_hugepage/enabled");
}

}  // namespace spillway::doctor
