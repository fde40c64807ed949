#include "doctor/policy.h"

#include "policy/eviction/eviction.h"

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

}  // namespace spillway::doctor
