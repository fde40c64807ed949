#include "pager/shared/shared_registrar.h"

#include <fcntl.h>
#include <glob.h>
#include <linux/openat2.h>
#include <spdlog/spdlog.h>

#include "container/procfs.h"
#include "os/threads.h"
#include "pager/shared/file_region.h"
#include "pager/shared/host_search.h"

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
// A process that cannot be stopped may be waiting for one that is throttled, or for memory.
constexpr Duration kGiveUpReserveAfter = 10s;
constexpr const char* kCouldNotStop = "a process could not be stopped to register it";

// These can pin a page only to read it, for as long as they like, and must see later writes to it.
// Write protection does not stop that, so a page could be pinned just before it is punched out.
constexpr std::array kDevicesThatPinToRead{"infiniband/uverbs*", "vfio/[0-9]*", "vfio/devices/*",
                                           "vhost-vdpa-*", "nvidiactl"};

// Links are followed as the thread itself would follow them, and so never to a folder of ours.
bool has_device(pid_t thread, const Path& pattern) {
  const Fd root = open_or_nothing(proc_path(thread, "root"), O_PATH);
  const Fd folder =
      open_confined(root, "dev" / pattern.parent_path(), O_DIRECTORY, RESOLVE_IN_ROOT);
  glob_t found{};
  const bool any =
      folder && ::glob((path_to(folder) / pattern.filename()).c_str(), 0, nullptr, &found) == 0;
  ::globfree(&found);
  return any;
}

Status note_resident_pages(SharedObject& object, const Fd& file) {
  const Instant now = monotonic_now();
  for (off_t data = ::lseek(file.get(), 0, SEEK_DATA);
       data >= 0 && std::cmp_less(data, object.bytes());) {
    const uintptr_t base = region_of(data);
    TRY_ASSIGN(const FileRegion pages, FileRegion::map(file, base));
    const PageSet resident = pages.resident() & PageSet::within(base, {0, object.bytes()});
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
    } else {
      candidates_.clear();
    }
    publish_prospects();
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
      object->drop_detector();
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
      if (object ? !object->detector() : mapping.range.bytes() >= kSmallestSharedMapping) {
        Candidate& candidate = candidates_[inode];
        candidate = before.contains(inode) ? before.at(inode) : Candidate{now};
        candidate.seen_in = space;
        candidate.seen_as = mapping;
        if (candidate.try_after <= now) {
          due.insert(inode);
        }
      }
    }
  }
  return due;
}

void SharedRegistrar::publish_prospects() {
  bool hopeful = false;
  Instant expected_until{};
  for (const auto& [inode, candidate] : candidates_) {
    hopeful |= candidate.obstacle != Obstacle::kLasting;
    if (candidate.obstacle == Obstacle::kPagersOwn) {
      expected_until = Instant::max();
    } else if (candidate.obstacle == Obstacle::kBusyProcess) {
      expected_until = std::max(expected_until, candidate.first_seen + kGiveUpReserveAfter);
    }
  }
  hopeful_ = hopeful;
  expected_until_ = expected_until;
}

void SharedRegistrar::note_failure(uint64_t inode, Obstacle obstacle, const Error& error) {
  const Instant now = monotonic_now();
  Candidate& candidate = candidates_.at(inode);
  const Duration age = now - candidate.first_seen;
  candidate.obstacle = obstacle;
  candidate.try_after = now + std::clamp(age / kRetriesPerAge, kShortestRetry, kLongestRetry);
  spdlog::debug("cannot page shared memory {} yet: {}", inode, error.message);
  if (age > kReportFailureAfter && !std::exchange(candidate.reported, true) &&
      std::exchange(last_reported_, error.message) != error.message) {
    spdlog::warn("an anonymous shared mapping stays resident{}: {} (see docs/limits.md)",
                 obstacle == Obstacle::kLasting ? "" : " for now", error.message);
  }
}

// No search of the host finds the child of a fork that is still under way.
void SharedRegistrar::await_unheard_forks(
    const std::function<bool(uint64_t inode)>& is_in_question) const {
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    ProcessHandle& process = space->process();
    const auto view = process.may_have_unheard_fork ? process.lasting_view() : nullptr;
    if (view &&
        std::ranges::any_of(view->anonymous_shared_mappings(), is_in_question,
                            &Mapping::shared_inode) &&
        process.stop_threads().wait_until_quiet(kRegistrationPatience)) {
      process.may_have_unheard_fork = false;
    }
  }
}

// A parent may have unmapped what its child has been given. This stops nobody, so a process that
// cannot be stopped is no obstacle.
Status SharedRegistrar::await_forks_under_way() const {
  const auto is_heard = [&](pid_t thread) {
    const SpaceRegistry::Pointer space = spaces_.identify(thread);
    return space && !space->process().may_have_unheard_fork;
  };
  std::vector<pid_t> forking;
  for (const pid_t process : cgroup_.processes()) {
    std::ranges::copy_if(threads_of(process), std::back_inserter(forking), is_seen_forking);
  }
  std::erase_if(forking, is_heard);
  for (const Instant deadline = monotonic_now() + kRegistrationPatience; !forking.empty();) {
    if (monotonic_now() > deadline) {
      return Error{EBUSY, "a fork that may have copied it has not ended"};
    }
    std::this_thread::sleep_for(kShortestRetry);
    std::erase_if(forking, std::not_fn(is_seen_forking));
  }
  return {};
}

Status SharedRegistrar::check_sharer(pid_t process, pid_t thread) const {
  const SpaceRegistry::Pointer space = spaces_.identify(thread);
  if (!space) {
    return failure("process {} maps it too, and is outside the container or cannot be attached to",
                   process);
  }
  for (const char* device : kDevicesThatPinToRead) {
    if (has_device(thread, device)) {
      return failure("process {} maps it and has /dev/{}, which could pin its pages unseen",
                     process, device);
    }
  }
  return space->process().may_have_unheard_fork ? Error{EBUSY, kCouldNotStop} : Status();
}

// An object that has been added has passed this, and all who have come to map it since are paged.
void SharedRegistrar::leave_out_those_shared_with_strangers(std::set<uint64_t>& inodes) {
  const auto is_in_question = [&](uint64_t inode) {
    return inodes.contains(inode) && !objects_.find(inode);
  };
  const auto visit = [&](pid_t process, pid_t thread, std::span<const Mapping> mappings) {
    if (std::ranges::none_of(mappings, is_in_question, &Mapping::shared_inode)) {
      return;
    }
    const Status safe = check_sharer(process, thread);
    for (const Mapping& mapping : safe ? std::span<const Mapping>() : mappings) {
      if (is_in_question(mapping.shared_inode)) {
        inodes.erase(mapping.shared_inode);
        note_failure(mapping.shared_inode,
                     safe.error().code == EBUSY ? Obstacle::kBusyProcess : Obstacle::kLasting,
                     safe.error());
      }
    }
  };
  if (std::ranges::none_of(inodes, is_in_question)) {
    return;
  }
  await_unheard_forks(is_in_question);
  const auto midway = [&] {
    return std::ranges::any_of(inodes, is_in_question) ? await_forks_under_way() : Status();
  };
  if (const Status searched = visit_sharers_on_host(cgroup_, visit, midway); !searched) {
    const bool busy = searched.error().code == EBUSY;
    for (const uint64_t inode : std::set(inodes)) {
      if (is_in_question(inode)) {
        inodes.erase(inode);
        note_failure(inode, busy ? Obstacle::kBusyProcess : Obstacle::kPagersOwn, searched.error());
      }
    }
  }
}

// A mapping that is not registered moves without an event, so the process has to stand still. One
// that will not is no obstacle if it has none.
bool SharedRegistrar::register_in(PagedSpace& space, const MemoryView& view,
                                  const std::set<uint64_t>& inodes) {
  const auto is_wanted = [&](const Mapping& mapping) {
    return inodes.contains(mapping.shared_inode);
  };
  const bool seen = std::ranges::any_of(view.anonymous_shared_mappings(), is_wanted);
  const Tracer::PtraceStop stop = space.process().stop_threads();
  if (!stop.wait_until_quiet(seen ? kRegistrationPatience : kQuietWithin)) {
    return !seen && std::ranges::none_of(view.anonymous_shared_mappings(), is_wanted);
  }
  const std::lock_guard lock(space.layout_lock());
  space.reader().settle_layout();
  return std::ranges::all_of(view.anonymous_shared_mappings(), [&](const Mapping& mapping) {
    return !is_wanted(mapping) || space.process().uffd().register_range(mapping.range);
  });
}

Result<SharedObject::Detector> SharedRegistrar::take_on(uint64_t inode) {
  TRY(FileRegion::check_support());
  if (!open_guard_) {
    TRY_ASSIGN(open_guard_, OpenGuard::start(objects_, spaces_, budget_));
  }
  Candidate& candidate = candidates_.at(inode);
  const SpaceRegistry::Pointer space = candidate.seen_in.lock();
  const auto thread = space ? space->process().any_thread() : std::nullopt;
  TRY_ASSIGN(const Fd file, open_shared_file(thread.value_or(0), candidate.seen_as));
  SharedObjects::Pointer object = objects_.find(inode);
  if (!object) {
    TRY_ASSIGN(object, objects_.add(file));
  }
  candidate.opens = object->opens();
  TRY(open_guard_->guard(file));
  return PunchDetector::create(file, object->bytes());
}

Status SharedRegistrar::make_evictable(SharedObject& object, SharedObject::Detector detector) {
  TRY_ASSIGN(const Fd file, detector->open());
  TRY(note_resident_pages(object, file));
  Status armed;
  object.for_each(object.positions(), [&](uintptr_t base, const Region& region) {
    armed = armed ? detector->arm(base - SharedObject::kOrigin, region.out()) : armed;
  });
  TRY(armed);
  ++objects_.ever_made_evictable;
  if (!object.make_evictable(std::move(detector), candidates_.at(object.inode()).opens)) {
    return failure("a process has just opened it through /proc/PID/map_files");
  }
  spdlog::debug("{} of shared memory can now be paged", format_size(object.bytes()));
  return {};
}

void SharedRegistrar::register_new_objects() {
  const auto note_error = [&](uint64_t inode, const Error& error) {
    const bool passing = error.code == ENOENT || error.code == ESRCH || error.code == ENOMEM;
    note_failure(inode, passing ? Obstacle::kBusyProcess : Obstacle::kLasting, error);
  };
  std::set<uint64_t> inodes = due_candidates();
  publish_prospects();
  leave_out_those_shared_with_strangers(inodes);
  std::map<uint64_t, SharedObject::Detector> detectors;
  for (const uint64_t inode : std::set(inodes)) {
    if (auto detector = take_on(inode)) {
      detectors[inode] = *std::move(detector);
    } else {
      inodes.erase(inode);
      note_error(inode, detector.error());
    }
  }
  const bool registered =
      !inodes.empty() &&
      visit_every_space(spaces_, kRegistrationPatience, [&](auto& space, const auto& view) {
        return register_in(space, view, inodes);
      });
  for (auto& [inode, detector] : detectors) {
    if (!registered) {
      note_failure(inode, Obstacle::kBusyProcess, Error{EBUSY, kCouldNotStop});
    } else if (const Status made = make_evictable(*objects_.find(inode), std::move(detector))) {
      candidates_.erase(inode);
    } else {
      note_error(inode, made.error());
    }
  }
}

}  // namespace spillway::pager
