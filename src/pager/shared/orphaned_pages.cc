#include "pager/shared/orphaned_pages.h"

#include <spdlog/spdlog.h>

#include "container/memory/plain_references.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr Duration kLookAtOrphansEvery = 10ms;
constexpr Duration kReportOrphanAfter = 2s;

}  // namespace

OrphanedPages::~OrphanedPages() {
  std::unique_lock lock(mutex_);
  closed_ = true;
  lock.unlock();
  changed_.notify_all();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void OrphanedPages::add(const std::shared_ptr<SharedObject>& object, uint64_t position,
                        FileRegion::PunchedFrame frame) {
  const std::lock_guard lock(mutex_);
  orphans_.push_back({object, position, frame, monotonic_now()});
  has_new_ = true;
  if (!thread_.joinable()) {
    thread_ = start_thread("orphaned-pages", [this] { work(); });
  }
  changed_.notify_all();
}

bool OrphanedPages::wait_until_none(Duration patience) {
  std::unique_lock lock(mutex_);
  return changed_.wait_for(lock, patience, [this] { return orphans_.empty(); });
}

void OrphanedPages::work() {
  run_promptly(0);  // It holds a lock that the evicting threads need.
  std::unique_lock lock(mutex_);
  while (!closed_) {
    if (orphans_.empty()) {
      changed_.notify_all();
      changed_.wait(lock);
      continue;
    }
    // One may be held only by a processor's batch, which may last for ever unless it is drained.
    if (std::exchange(has_new_, false)) {
      lock.unlock();
      drain_page_batches();
      lock.lock();
    }
    orphans_.remove_if(look_at);
    changed_.wait_for(lock, kLookAtOrphansEvery,
                      [this] { return has_new_ || closed_ || orphans_.empty(); });
  }
}

bool OrphanedPages::look_at(Orphan& orphan) {
  const std::shared_ptr<SharedObject> object = orphan.object.lock();
  if (!object) {
    return true;
  }
  if (!orphan.frame.is_still_held()) {
    object->lift_bar(region_of(orphan.position), PageSet::only(index_in_region(orphan.position)));
    return true;
  }
  if (monotonic_now() - orphan.since > kReportOrphanAfter &&
      !std::exchange(orphan.reported, true)) {
    spdlog::warn(
        "a pipe or a device took the page at {:#x} in shared memory {} just as it left; writes to "
        "it wait until that lets go of it (see docs/shared-memory.md)",
        orphan.position - SharedObject::kOrigin, object->inode());
  }
  return false;
}

}  // namespace spillway::pager
