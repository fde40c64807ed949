#pragma once

#include <thread>

#include "os/worker.h"
#include "pager/accounting/memory_budget.h"
#include "pager/shared/sharers.h"

namespace spillway::pager {

// A shared object's file can be opened through /proc/PID/map_files. Reading it then gives zeros for
// a page that is out, and mapping it puts those there for everyone. So fanotify holds up each such
// open until all the object's pages are back, and none leaves again before the file has been
// closed. If they would not fit, the open fails with EPERM.
//
// Opens are no longer held up once it has been destroyed. One thread may call it.
class OpenGuard {
 public:
  static Result<std::unique_ptr<OpenGuard>> start(SharedObjects& objects,
                                                  const SpaceRegistry& spaces,
                                                  MemoryBudget& budget);
  ~OpenGuard();

  // Guards the file from now on, and fails if anybody has it open besides `file`.
  Status guard(const Fd& file) const;

 private:
  OpenGuard(SharedObjects& objects, const SpaceRegistry& spaces, MemoryBudget& budget, Fd group,
            Fd closing);

  void listen();
  void answer(int event, bool allowed) const;
  Status make_resident(SharedObject& object) const;
  void touch_pages_out(SharedObject& object) const;

  SharedObjects& objects_;
  const SpaceRegistry& spaces_;
  MemoryBudget& budget_;
  const Fd group_;
  const Fd closing_;
  std::atomic<int> waiting_ = 0;
  std::mutex mutex_;                                                           // For the next one.
  std::unique_ptr<Worker> worker_ = std::make_unique<Worker>("shared-opens");  // Null at the end.
  std::thread thread_;
};

}  // namespace spillway::pager
