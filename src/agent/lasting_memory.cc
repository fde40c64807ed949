#include "agent/lasting_memory.h"

#include "container/cgroups/cgroup.h"
#include "os/memory_gauge.h"

namespace spillway {
namespace {

// For the agent itself, and the swap server beside it.
constexpr uint64_t kOwnUseDivisor = 8;
constexpr std::string_view kSlabFolderPrefix = "slabs-";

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

Path slab_folder_of(const AgentConfig& config) {
  return config.terms.system.disk_directory /
         (std::string(kSlabFolderPrefix) + config.donor.listen.to_string());
}

std::vector<Path> slab_folders_of_same_port(const AgentConfig& config) {
  const Address& own = config.donor.listen;
  std::vector<Path> folders = list_folder(config.terms.system.disk_directory).value_or({});
  std::erase_if(folders, [&](const Path& folder) {
    const std::string name = folder.filename();
    if (!name.starts_with(kSlabFolderPrefix)) {
      return true;
    }
    const Result<Address> other = Address::parse(name.substr(kSlabFolderPrefix.size()));
    return !other || *other == own || other->port != own.port ||
           !(other->is_wildcard() || own.is_wildcard());
  });
  return folders;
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
