#include "swap/host_tuning.h"

#include <spdlog/spdlog.h>

#include "container/cgroups/cgroup_files.h"
#include "os/kernel_settings.h"
#include "swap/folder.h"

namespace spillway::swap {
namespace {

const Path kHostSwappiness = "/proc/sys/vm/swappiness";

void tune(const Path& file, std::string_view value) {
  if (read_kernel_setting(file).empty()) {
    return;
  }
  if (const Status set = KernelSettings(folder::kHostSettings).impose(file, value); !set) {
    spdlog::warn("a setting for paging stays as it is: {}", set.error().message);
  }
}

// The kernel has no such setting for a cgroup, and lets no process choose for another. So it is the
// host's, and is left alone where an operator has forbidden huge pages, or has set this size.
// Shared memory gets none, because they defeat read-ahead there.
void allow_huge_pages(uint64_t size) {
  const Path all_sizes = "/sys/kernel/mm/transparent_hugepage";
  if (size == 0 || read_kernel_setting(all_sizes / "enabled") == "never") {
    return;
  }
  const Path this_size = all_sizes / fmt::format("hugepages-{}kB/enabled", size / kKiB);
  if (read_kernel_setting(this_size) == "never") {
    tune(this_size, "always");
  }
}

// Only its shrinker moves a container's cold pages on from zswap. Without one they would fill the
// container's limit, and the kernel would kill it with all its allowance unused.
void tune_zswap(bool is_wanted) {
  const Path zswap = "/sys/module/zswap/parameters";
  if (is_wanted) {
    tune(zswap / "shrinker_enabled", "Y");
  }
  const bool is_safe = read_kernel_setting(zswap / "shrinker_enabled") == "Y";
  if (is_wanted && !is_safe) {
    spdlog::warn("going without `compressed_tier`, which needs zswap's shrinker, of Linux 6.8");
  }
  tune(zswap / "enabled", is_wanted && is_safe ? "Y" : "N");
}

}  // namespace

void tune_host(const Settings& settings) {
  allow_huge_pages(settings.huge_page_size);
  // MGLRU can give up on a cgroup, and kill, before it has swapped anything. See journal/gate.md.
  tune("/sys/kernel/mm/lru_gen/enabled", "0x0000");
  tune_zswap(settings.compressed_tier);
}

bool lacks_swappiness() {
  return read_kernel_setting(kHostSwappiness) == "0" && host_has_cgroup_v2();
}

// Where it reaches only containers, they get the kernel's default.
Status ensure_swappiness(const Settings& settings) {
  if (!lacks_swappiness()) {
    return {};
  }
  spdlog::warn("raising vm.swappiness until swap is turned off, since at 0 no page can leave");
  return KernelSettings(folder::kHostSettings)
      .impose(kHostSwappiness, settings.page_whole_host || settings.modelled ? "1" : "60");
}

void restore_host() {
  KernelSettings(folder::kHostSettings).restore();
}

std::vector<std::string> describe_host_tuning() {
  std::vector<std::string> changes;
  for (const auto& [file, original] : KernelSettings(folder::kHostSettings).originals()) {
    if (const std::string present = read_kernel_setting(file); present != original) {
      changes.push_back(fmt::format("{} is {} until swap is turned off, and then {}", file.string(),
                                    present, original));
    }
  }
  return changes;
}

}  // namespace spillway::swap
