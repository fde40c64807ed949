#include "pager/shared/shared_registrar.h"

#include <glob.h>
#include <spdlog/spdlog.h>

#include "container/procfs.h"
#include "os/threads.h"
#include "pager/shared/file_region.h"

namespace spillway::pager {
namespace {

// A smaller mapping is not worth stopping every process for.
constexpr uint64_t kSmallestSharedMapping = 256 * kKiB;
constexpr Duration kQuietWithin = 50ms;
constexpr Duration kRegistrationPatience = 500ms;
// Most failures pass as soon as the pager has attached to one more process.
constexpr Duration kShortestRetry = 2ms;
constexpr Duration kLongestRetry = 1s;
constexpr int kRetriesPerAge = 4;
constexpr Duration kReportFailureAfter = 2s;

// These can pin a page only to read it, for as long as they like, and must see later writes to it.
// Write protection does not stop that, so a page could be pinned just before it is punched out.
constexpr std::array kDevicesThatPinToRead{"infiniband/uverbs*", "vfio/[0-9]*", "vfio/devices/*",
                                           "vhost-vdpa-*", "nvidiactl"};

bool has_device(pid_t thread, const char* pattern) {
  glob_t found{};
  const bool any =
      ::glob((proc_path(thread, "root/dev") / pattern).c_str(), 0, nullptr, &found) == 0;
  ::globfree(&found);
  return any;
}

// Visits every process on the host, also one whose parent forks it and exits during the search.
// False if new ones kept coming.
bool visit_every_process(const std::function<void(pid_t)>& visit) {
  const Instant deadline = monotonic_now() + kRegistrationPatience;
  std::set<pid_t> seen;
  for (bool found = true; std::exchange(found, false);) {
    if (!seen.empty() && monotonic_now() > deadline) {
      return false;
    }
    for (const pid_t process : all_processes()) {
      if (seen.insert(process).second) {
        found = true;
        visit(process);
      }
    }
  }
  return true;
}

Status note_resident_pages(SharedObject& object, const Fd& file) {
  const Instant now = monotonic_now();
  for (off_t data = ::lseek(file.get(), 0, SEEK_DATA); data >= 0;) {
    const uintptr_t base = region_of(data);
    TRY_ASSIGN(const FileRegion pages, FileRegion::map(file, base));
    const PageSet resident = pages.resident();
    Region& region = object.map().find_or_add(SharedObject::kOrigin + base, now);
    {
      const std::lock_guard lock(region);
      region.note_mapped(resident);
    }
    data = ::lseek(file.get(), static_cast<off_t>(base + kRegionBytes), SEEK_DATA);
  }
  return {};
}

}  // namespace

SharedRegistrar::~SharedRegistrar() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  woken_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void SharedRegistrar::review(const MemoryBudget::Reading& reading) {
  const bool short_of_memory = reading.breakdown.shared >= kSmallestSharedMapping &&
                               reading.free < reading.watermarks.attach;
  if (!short_of_memory && objects_.empty()) {
    return;
  }
  if (!thread_.joinable()) {
    thread_ = start_thread("shared-memory", [this] { work(); });
  }
  const std::lock_guard lock(mutex_);
  review_wanted_ = true;
  memory_is_short_ = short_of_memory;
  woken_.notify_one();
}

void SharedRegistrar::work() {
  run_promptly(0);
  for (std::unique_lock lock(mutex_); true; lock.lock()) {
    woken_.wait(lock, [&] { return review_wanted_ || closed_; });
    if (closed_) {
      return;
    }
    review_wanted_ = false;
    const bool needed = memory_is_short_;
    lock.unlock();
    release_unmapped_objects();
    objects_.drop_gone();
    if (objects_.may_have_removed_pages.exchange(false)) {
      for (const SharedObjects::Pointer& object : objects_.all()) {
        (void)object->forget_removed();
      }
    }
    if (needed) {
      register_new_objects();
    }
    uint64_t evictable = 0;
    for (const SharedObjects::Pointer& object : objects_.all()) {
      evictable += object->is_evictable() ? object->bytes() : 0;
    }
    budget_.set_evictable_shared(static_cast<int64_t>(evictable));
  }
}

// A first look holds nothing up, but can miss a mapping that is being moved or forked. The second
// cannot, and a process that has no mapping of an object never gets one.
void SharedRegistrar::release_unmapped_objects() {
  std::set<SharedObjects::Pointer> unseen;
  std::ranges::copy_if(objects_.all(), std::inserter(unseen, unseen.end()),
                       &SharedObject::is_evictable);
  const auto cross_off = [&](const MemoryView& view) {
    for (const SharedMapping& mapping : objects_.mappings_in(view)) {
      unseen.erase(mapping.object);
    }
  };
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    if (const auto view = unseen.empty() ? nullptr : space->process().lasting_view()) {
      cross_off(*view);
    }
  }
  const auto look_again = [&](PagedSpace& space, const MemoryView& view) {
    with_steady_layout(space, [&] { cross_off(view); });
    return true;
  };
  if (!unseen.empty() && visit_every_space(spaces_, kQuietWithin, look_again)) {
    for (const SharedObjects::Pointer& object : unseen) {
      object->set_detector(nullptr);
    }
  }
}

std::set<uint64_t> SharedRegistrar::due_candidates() {
  const Instant now = monotonic_now();
  const std::map<uint64_t, Candidate> before = std::exchange(candidates_, {});
  std::set<uint64_t> due;
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    const auto injected = space->process().injected();
    for (const Mapping& mapping :
         injected ? injected->view.anonymous_shared_mappings() : std::vector<Mapping>()) {
      const uint64_t inode = mapping.shared_inode;
      const SharedObjects::Pointer object = objects_.find(inode);
      if (object ? !object->is_evictable() : mapping.range.bytes() >= kSmallestSharedMapping) {
        candidates_[inode] = before.contains(inode) ? before.at(inode) : Candidate{now};
        if (candidates_[inode].try_after <= now) {
          due.insert(inode);
        }
      }
    }
  }
  return due;
}

void SharedRegistrar::note_failure(uint64_t inode, const Error& error) {
  const Instant now = monotonic_now();
  Candidate& candidate = candidates_.at(inode);
  const Duration age = now - candidate.first_seen;
  candidate.try_after = now + std::clamp(age / kRetriesPerAge, kShortestRetry, kLongestRetry);
  spdlog::debug("cannot page shared memory {} yet: {}", inode, error.message);
  if (age > kReportFailureAfter && !std::exchange(candidate.reported, true)) {
    spdlog::warn("an anonymous shared mapping stays resident: {} (see docs/limits.md)",
                 error.message);
  }
}

Status SharedRegistrar::check_sharer(pid_t process, pid_t thread) const {
  if (!spaces_.identify(thread)) {
    return failure("process {} maps it too, and is outside the container or cannot be attached to",
                   process);
  }
  for (const char* device : kDevicesThatPinToRead) {
    if (has_device(thread, device)) {
      return failure("process {} maps it and has /dev/{}, which could pin its pages unseen",
                     process, device);
    }
  }
  return {};
}

void SharedRegistrar::leave_out_those_shared_with_strangers(std::set<uint64_t>& inodes) {
  const auto leave_out_all = [&](const Error& error) {
    for (const uint64_t inode : std::exchange(inodes, {})) {
      note_failure(inode, error);
    }
  };
  const bool complete = visit_every_process([&](pid_t process) {
    const pid_t thread = inodes.empty() ? 0 : live_thread_of(process).value_or(0);
    const auto view = MemoryView::open(thread);
    // A security module may hide some of the host's processes for good.
    if (!view && thread != 0 && live_thread_of(process) &&
        ((view.error().code != EACCES && view.error().code != EPERM) ||
         std::ranges::count(cgroup_.processes(), process) > 0)) {
      leave_out_all(failure("process {} may map it too: {}", process, view.error().message));
    }
    for (const Mapping& mapping :
         view ? view->anonymous_shared_mappings() : std::vector<Mapping>()) {
      if (const Status safe =
              inodes.contains(mapping.shared_inode) ? check_sharer(process, thread) : Status();
          !safe) {
        inodes.erase(mapping.shared_inode);
        note_failure(mapping.shared_inode, safe.error());
      }
    }
  });
  if (!complete) {
    leave_out_all(failure("the host starts processes faster than they can be examined"));
  }
}

// A mapping that is not registered moves without an event, so the process has to stand still.
bool SharedRegistrar::register_in(PagedSpace& space, const MemoryView& view,
                                  const std::set<uint64_t>& inodes) {
  const Tracer::PtraceStop stop = space.process().stop_threads();
  if (!stop.wait_until_quiet(kQuietWithin)) {
    return false;
  }
  const std::lock_guard lock(space.layout_lock());
  space.reader().settle_layout();
  return std::ranges::all_of(view.anonymous_shared_mappings(), [&](const Mapping& mapping) {
    return !inodes.contains(mapping.shared_inode) ||
           space.process().uffd().register_range(mapping.range);
  });
}

void SharedRegistrar::register_new_objects() {
  std::set<uint64_t> inodes = due_candidates();
  if (!inodes.empty()) {
    leave_out_those_shared_with_strangers(inodes);
  }
  std::vector<SharedObjects::Pointer> added;
  std::erase_if(inodes, [&](uint64_t inode) {
    const auto add = [&]() -> Result<SharedObjects::Pointer> {
      TRY(FileRegion::check_support());
      TRY_ASSIGN(const Fd file, open_shared_file(spaces_, inode));
      return objects_.find(inode) ? objects_.find(inode) : objects_.add(file);
    };
    const auto object = add();
    if (object) {
      added.push_back(*object);
    } else {
      note_failure(inode, object.error());
    }
    return !object;
  });
  const bool registered =
      !inodes.empty() &&
      visit_every_space(spaces_, kRegistrationPatience, [&](auto& space, const auto& view) {
        return register_in(space, view, inodes);
      });
  for (const SharedObjects::Pointer& object : added) {
    const Status ready = [&]() -> Status {
      if (!registered) {
        return failure("a process could not be stopped to register it");
      }
      TRY_ASSIGN(const Fd file, open_shared_file(spaces_, object->inode()));
      TRY(note_resident_pages(*object, file));
      TRY_ASSIGN(SharedObject::Detector detector, PunchDetector::create(file, object->bytes()));
      Status armed;
      object->for_each(object->positions(), [&](uintptr_t base, const Region& region) {
        armed = armed ? detector->arm(base - SharedObject::kOrigin, region.out()) : armed;
      });
      TRY(armed);
      object->set_detector(std::move(detector));
      return {};
    }();
    if (ready) {
      spdlog::debug("{} of shared memory can now be paged", format_size(object->bytes()));
    } else {
      note_failure(object->inode(), ready.error());
    }
  }
}

}  // namespace spillway::pager
