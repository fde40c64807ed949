#include "os/system_environment.h"

#include <spdlog/spdlog.h>

#include "os/direct_disk.h"
#include "os/huge_page_memory.h"
#include "os/shaped_links.h"
#include "os/system_random.h"
#include "os/tcp.h"

namespace spillway {
namespace {

// Null if there is none to be had.
Result<std::unique_ptr<MemoryFolder>> open_memory_folder(const Path& path) {
  if (!path.empty()) {
    auto folder = MemoryFolder::open(path);
    if (folder || folder.error().code == EWOULDBLOCK) {
      return folder;
    }
    spdlog::warn("lent memory will not outlast this agent: {}", folder.error().message);
  }
  return std::unique_ptr<MemoryFolder>();
}

}  // namespace

Result<std::unique_ptr<SystemEnvironment>> SystemEnvironment::create(EventLoop& loop,
                                                                     const SystemOptions& options,
                                                                     Lends lends) {
  std::unique_ptr<SystemEnvironment> system(new SystemEnvironment(loop));
  system->network_ = std::make_unique<TcpNetwork>(loop);
  TRY_ASSIGN(auto memory_folder, open_memory_folder(options.memory_folder));
  std::vector<Path> earlier_folders = options.earlier_slab_folders;
  if (memory_folder && !options.slab_folder.empty()) {
    std::ranges::copy(memory_folder->note_disk_folder(absolute(options.slab_folder)),
                      std::back_inserter(earlier_folders));
  }
  system->memory_ = std::make_unique<HugePageMemory>(
      loop, lends == Lends::kYes ? HugePageMemory::kDonorsWorkers : 0, std::move(memory_folder));
  auto disk = std::make_unique<DirectDisk>(loop, options.disk_directory, options.disk_limit);
  if (!options.slab_folder.empty()) {
    if (const Status kept = disk->keep_in(options.slab_folder, earlier_folders); !kept) {
      // Borrowers would be told that the slabs in it are gone, and would later have them deleted.
      if (std::error_code unknown; exists(symlink_status(options.slab_folder, unknown))) {
        return kept.error().code == EWOULDBLOCK
                   ? kept.error()
                   : failure(
                         "cannot use {}, which may hold borrowers' pages. It must be a directory, "
                         "not a link, that belongs to this user and that no other can write",
                         options.slab_folder.string());
      }
      spdlog::error("slabs will not survive a restart: {}", kept.error().message);
    }
  }
  system->disk_ = std::move(disk);
  system->random_ = std::make_unique<SystemRandom>();
  const LinkOptions& links = options.links;
  if (links.delay > 0s || links.host_rate > 0 || links.rack_rate > 0) {
    TRY_ASSIGN(system->link_model_, ShapedLinks::create(links, options.site));
  }
  return system;
}

DirectDisk& SystemEnvironment::disk() {
  return static_cast<DirectDisk&>(*disk_);
}

}  // namespace spillway
