#pragma once

#include <memory>

#include "env/environment.h"
#include "os/event_loop.h"
#include "os/file.h"

namespace spillway {

class DirectDisk;

// How a cluster on one machine imitates a network. All zero in production.
struct LinkOptions {
  Duration delay{};  // Added to every round trip.

  // Caps in bytes a second, each way; zero for none. The processes that name the same file share
  // each host's link, and each rack's link to the other racks.
  uint64_t host_rate = 0;
  uint64_t rack_rate = 0;
  Path shared_file;
};

struct SystemOptions {
  // Where a donor parks slabs and a volume keeps what no donor has room for, in files that are
  // made on first use. They have no names, and vanish with the process, but for `slab_folder`.
  Path disk_directory;
  uint64_t disk_limit = 0;  // Zero for no disk at all.

  Site site;  // Matters only to link caps.
  LinkOptions links;
  Path slab_folder;                        // For slabs that are to outlast the process; else empty.
  Path memory_folder;                      // The same for their memory: see MemoryFolder.
  std::vector<Path> earlier_slab_folders;  // Besides those that the memory folder knows of.
};

// The real world: TCP, a disk with direct I/O, and memory on huge pages, all reporting to one
// event loop, which must outlive it. Its threads take no signals.
class SystemEnvironment {
 public:
  // Only the memory of one that lends may be used.
  enum class Lends : uint8_t { kNo, kYes };

  static Result<std::unique_ptr<SystemEnvironment>> create(EventLoop& loop,
                                                           const SystemOptions& options,
                                                           Lends lends = Lends::kNo);

  Environment environment() {
    return {loop_, *network_, *disk_, *memory_, *random_, link_model_.get()};
  }
  DirectDisk& disk();

 private:
  explicit SystemEnvironment(EventLoop& loop) : loop_(loop) {}

  EventLoop& loop_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Memory> memory_;
  std::unique_ptr<Disk> disk_;  // Destroyed first: its workers may be reading slab memory.
  std::unique_ptr<Random> random_;
  std::unique_ptr<LinkModel> link_model_;
};

}  // namespace spillway
