#pragma once

#include "pager/spaces/page_table_readers.h"
#include "pager/spaces/shared_places.h"
#include "pager/spaces/thread_policies.h"
#include "pager/spaces/uffd_reader.h"

namespace spillway::pager {

// One address space that is being paged. It only joins the parts; each says which lock it needs.
class PagedSpace {
 public:
  PagedSpace(const Cgroup& cgroup, Tracer& tracer, Trace& trace,
             const ProcessHandle::MessageReader& reader, UffdHandles handles, PageMap map,
             ForkHandler::ChildSink on_child, const EarlyFaultServer& serve_early)
      : process_(cgroup, tracer, reader, std::move(handles)),
        map_(std::move(map)),
        layout_(process_, map_, evictions_, fault_queue_, trace, std::move(on_child), serve_early),
        reader_(process_, lock_, fault_queue_, layout_) {}

  ProcessHandle& process() { return process_; }
  const ProcessHandle& process() const { return process_; }
  LayoutLock& layout_lock() { return lock_; }
  PageMap& map() { return map_; }
  PendingEvictions& evictions() { return evictions_; }
  FaultQueue& fault_queue() { return fault_queue_; }
  LayoutTracker& layout() { return layout_; }
  UffdReader& reader() { return reader_; }
  const UffdReader& reader() const { return reader_; }

  // Whether it has gone, and any child that it has left behind is known. It takes the LayoutLock.
  bool has_ended() {
    if (!process_.gone()) {
      return false;
    }
    const std::shared_lock last_fork_applied(lock_);
    return true;
  }

  // Visits (base, region) with the region locked. It takes the LayoutLock for a few at a time, so
  // that a change of layout need not wait for all of them.
  void for_each_region(const auto& visit) {
    constexpr size_t kRegionsAtOnce = 32;
    for (uintptr_t next = 0; true;) {
      const std::shared_lock layout(lock_);
      const auto regions = map_.regions_from(next, kRegionsAtOnce);
      for (const auto& [base, region] : regions) {
        const std::lock_guard lock(*region);
        visit(base, *region);
      }
      if (regions.size() < kRegionsAtOnce) {
        return;
      }
      next = regions.back().first + kRegionBytes;
    }
  }

  ThreadPolicies policies;
  PageTableReaders page_table_readers;
  SharedPlaces shared_places;
  std::atomic<size_t> random_faults = 0;  // Since the replacement policy last looked.
  // The reserve has been given up for the sake of its debugger. Should it run again, it must not
  // fill that before the evictor has noticed.
  std::atomic<bool> barred_from_reserve = false;
  std::atomic<Instant> barred_until{};  // When its next fault is let through all the same.
  // An eviction has pages in a staging area that it can put back only when the helper runs again.
  // No other may begin until that one has ended.
  std::atomic<bool> has_stranded_pages = false;
  // Since when its faults have found no room under the limit, if it has no helper yet.
  std::atomic<Instant> refused_since = Instant::max();

 private:
  LayoutLock lock_;
  ProcessHandle process_;
  PageMap map_;
  PendingEvictions evictions_;
  FaultQueue fault_queue_;
  LayoutTracker layout_;
  UffdReader reader_;
};

}  // namespace spillway::pager
