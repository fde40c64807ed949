#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "pager/shared/file_region.h"
#include "pager/shared/shared_object.h"

namespace spillway::pager {

// A pipe can take a shared page between its check and its punch, and then holds an *orphan*: a page
// that has left its file, and that no call can put back. Its reader would miss what is written to
// the page that takes its place. So that one is *barred* from being written until the kernel has
// freed the orphan, and the write comes after the read. Thread-safe.
class OrphanedPages {
 public:
  ~OrphanedPages();

  // Lifts the bar from this page when its frame has been freed.
  void add(const std::shared_ptr<SharedObject>& object, uint64_t position,
           FileRegion::PunchedFrame frame);
  // False if some are left after `patience`.
  bool wait_until_none(Duration patience);

 private:
  struct Orphan {
    std::weak_ptr<SharedObject> object;
    uint64_t position;
    FileRegion::PunchedFrame frame;
    Instant since;
    bool reported = false;
  };

  void work();
  // Returns whether it has gone.
  static bool look_at(Orphan& orphan);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Orphan> orphans_;
  bool has_new_ = false;
  bool closed_ = false;
  std::thread thread_;  // Only once there has been one.
};

}  // namespace spillway::pager
