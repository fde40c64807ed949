#include "pager/shared/sharers.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <set>
#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kPauseForNewChild = 100us;

}  // namespace

bool visit_every_space(const SpaceRegistry& spaces, Duration patience,
                       const std::function<bool(PagedSpace&, const MemoryView&)>& visit) {
  std::set<SpaceRegistry::Pointer> done;
  // The first round does not count against the patience: there may be hundreds of processes.
  for (std::optional<Instant> deadline; true;) {
    bool waiting = false;
    bool found = false;
    for (const SpaceRegistry::Pointer& space : spaces.all()) {
      if (done.contains(space)) {
        continue;
      }
      found = true;
      const auto view = space->process().lasting_view();
      if ((view && visit(*space, *view)) || space->has_ended()) {
        done.insert(space);
      } else {
        waiting = true;
      }
    }
    if (!found && !waiting) {
      return true;
    }
    if (deadline = deadline.value_or(monotonic_now() + patience); monotonic_now() > *deadline) {
      return false;
    }
    if (waiting) {
      std::this_thread::sleep_for(kPauseForNewChild);
    }
  }
}

// A change shows until its event has been read, and neither way of holding the lock lets another
// thread read one.
void with_steady_layout(PagedSpace& space, const std::function<void()>& action) {
  const auto attempt = [&] {
    if (space.process().layout_is_changing()) {
      return false;
    }
    action();
    return !space.process().layout_is_changing();
  };
  if (const LayoutLock::Ioctl ioctl(space.layout_lock(), LayoutLock::kMove); attempt()) {
    return;
  }
  const std::lock_guard lock(space.layout_lock());
  do {
    space.reader().settle_layout();
  } while (!attempt());
}

// Once it is registered, an object gets to a new place only by a move, which sends an event. Each
// place reaches as far as its mapping could grow, and the kernel is asked what is there now.
std::vector<SharedMapping> mappings_of(const SharedObject& object, const SharedObjects& objects,
                                       PagedSpace& space, const MemoryView& view) {
  SharedPlaces& places = space.shared_places;
  const std::lock_guard lock(places.mutex);
  const std::pair now(space.process().moves_read(), objects.ever_made_evictable.load());
  if (places.listed_after != now) {
    places.by_inode.clear();
    for (const SharedMapping& mapping : objects.mappings_in(view)) {
      places.by_inode[mapping.object->inode()].push_back(mapping.fully_grown());
    }
    places.listed_after = space.process().layout_is_changing() ? std::nullopt : std::optional(now);
  }
  std::vector<SharedMapping> mappings;
  uintptr_t next = 0;
  for (const Range place : places.by_inode[object.inode()]) {
    for (next = std::max(next, place.start); next < place.end;) {
      const auto found = view.shared_mapping_from(next);
      if (!found || found->range.start >= place.end) {
        break;
      }
      next = found->range.end;
      if (auto mapping =
              found->shared_inode == object.inode() ? objects.resolve(*found) : std::nullopt) {
        mappings.push_back(*std::move(mapping));
      }
    }
  }
  return mappings;
}

// The program may have put another file at that address, and opening that could block or do harm.
// So it is only looked at until it has proved to be the right one.
Result<Fd> open_shared_file(pid_t thread, const Mapping& mapping) {
  const std::string name =
      fmt::format("map_files/{:x}-{:x}", mapping.range.start, mapping.range.end);
  TRY_ASSIGN(const Fd found, open_file(proc_path(thread, name), O_PATH));
  struct statx status {};
  std::error_code ignored;
  if (::statx(found.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) < 0 ||
      status.stx_ino != mapping.shared_inode ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != anonymous_shared_device() ||
      read_symlink(path_to(found), ignored) != kAnonymousSharedName) {
    return Error{ENOENT, "its mapping has changed"};
  }
  return open_file(path_to(found), O_RDWR);
}

}  // namespace spillway::pager
