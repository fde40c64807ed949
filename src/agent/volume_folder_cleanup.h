#pragma once

#include <atomic>
#include <memory>

#include "env/clock.h"
#include "os/file.h"
#include "os/worker.h"

namespace spillway {

// Removes the slabs on local disk of the volumes whose state has been deleted, or
// lost in a reboot. It goes by what it finds, so it needs no record of them.
class VolumeFolderCleanup {
 public:
  VolumeFolderCleanup(Clock& clock, const Path& disk_directory);

 private:
  void start_pass();
  void remove_abandoned();  // On the worker.

  Clock& clock_;
  const Path folders_;
  std::unique_ptr<Timer> timer_;
  std::atomic<bool> is_busy_ = false;
  bool has_warned_ = false;  // The worker's.
  Worker worker_{"cleanup"};
};

}  // namespace spillway
