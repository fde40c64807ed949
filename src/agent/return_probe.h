#pragma once

#include <atomic>
#include <functional>

#include "os/system_environment.h"
#include "volume/volume.h"

namespace spillway {

// How much of all local loans together the local disk has room for now. It fails if none.
Result<uint64_t> disk_room_for_loans(const SystemOptions& system, uint64_t slab_size);

// Measures how fast this host could take a local loan back with no help from any donor. It pages
// out to local disk, through a volume of its own, as a swap area does when loans are called.
// One thread makes it, runs it once and destroys it. Destroying it waits for the disk.
class ReturnProbe {
 public:
  struct Settings {
    SystemOptions system;  // The swap areas'.
    uint64_t slab_size = 0;
    uint64_t enough_rate = 0;  // Having proved this much, it writes no more.
  };

  explicit ReturnProbe(Settings settings) : settings_(std::move(settings)) {}

  // Returns bytes a second. Blocks for up to 0.4 s, and raises the calling thread's
  // priority. `on_progress` is told what has been proved so far. It fails with ECANCELED soon after
  // `cancelled` is set.
  Result<uint64_t> run(const std::atomic<bool>& cancelled,
                       const std::function<void(uint64_t)>& on_progress);

 private:
  Status create_volume();

  const Settings settings_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<SystemEnvironment> system_;
  std::unique_ptr<Volume> volume_;
};

}  // namespace spillway
