#include "agent/lasting_memory.h"

#include "container/cgroups/cgroup.h"
#include "os/memory_gauge.h"

namespace spillway {
namespace {

// For the agent itself, and the swap server beside it.
constexpr uint64_t kOwnUseDivisor = 8;

}  // namespace

Path memory_folder_of(const AgentConfig& config) {
  std::error_code absent;
  const Path file = absolute(config.file).lexically_normal();
  if (const Path link = file.parent_path() / "slab-memory"; is_symlink(link, absent)) {
    return link / "slabs";
  }
  std::string name = file.relative_path();
  std::ranges::replace(name, '/', '-');
  return config.swap.modelled ? Path() : Path("/run/spillway-slabs") / name;
}

bool can_take_over_slabs(const AgentConfig& present, const AgentConfig& next) {
  return present.donor.listen == next.donor.listen &&
         present.donor.slab_size == next.donor.slab_size;
}

uint64_t lendable_within_own_cgroup() {
  const uint64_t host = read_memory({}).value_or({}).total;
  uint64_t limit = host;
  for (Path cgroup = Cgroup::path_of(::getpid()).value_or({}); cgroup.has_relative_path();
       cgroup = cgroup.parent_path()) {
    if (const Result<MemoryReading> memory = read_memory(cgroup)) {
      limit = std::min(limit, memory->total);
    }
  }
  return limit < host ? limit - limit / kOwnUseDivisor : UINT64_MAX;
}

}  // namespace spillway
