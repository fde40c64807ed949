#pragma once

#include <atomic>

#include "engine/engine.h"
#include "env/environment.h"
#include "os/file.h"
#include "os/worker.h"

namespace spillway {

// Cleans up after this host's pagers that were killed together with their watchdogs, whichever
// agent they began under. See PagerRecord.
class PagerCleanup final : public engine::Cleanup {
 public:
  PagerCleanup(Clock& clock, const Path& socket);

 private:
  void look();

  Clock& clock_;
  const Path folder_;
  std::unique_ptr<Timer> timer_;
  std::atomic<bool> looking_ = false;
  Worker worker_{"pager-cleanup"};
};

}  // namespace spillway
