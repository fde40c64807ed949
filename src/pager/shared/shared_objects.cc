#include "pager/shared/shared_objects.h"

#include <sys/inotify.h>
#include <sys/stat.h>

#include "os/file.h"

namespace spillway::pager {

std::vector<SharedObjects::Pointer> SharedObjects::all() const {
  std::vector<Pointer> objects;
  const std::shared_lock lock(mutex_);
  objects.reserve(by_inode_.size());
  for (const auto& [inode, object] : by_inode_) {
    objects.push_back(object);
  }
  return objects;
}

SharedObjects::Pointer SharedObjects::find(uint64_t inode) const {
  const std::shared_lock lock(mutex_);
  const auto found = by_inode_.find(inode);
  return found == by_inode_.end() ? nullptr : found->second;
}

uint64_t SharedObjects::pages_out() const {
  uint64_t pages = 0;
  for (const Pointer& object : all()) {
    object->for_each(object->positions(),
                     [&](uintptr_t, const Region& region) { pages += region.out().size(); });
  }
  return pages;
}

Result<SharedObjects::Pointer> SharedObjects::add(const Fd& file) {
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) {
    return errno_failure("find its size");
  }
  if (!deletions_) {
    deletions_ = Fd(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  }
  const int watch =
      deletions_ ? ::inotify_add_watch(deletions_.get(), path_to(file).c_str(), IN_DELETE_SELF)
                 : -1;
  if (watch < 0) {
    return errno_failure("watch it with inotify (see the limits in /proc/sys/fs/inotify)");
  }
  watches_[watch] = status.st_ino;
  const auto object =
      std::make_shared<SharedObject>(status.st_ino, round_up(status.st_size, kPageSize), slots_);
  const std::unique_lock lock(mutex_);
  CHECK(by_inode_.emplace(status.st_ino, object).second);
  count_ = by_inode_.size();
  ++ever_added_;
  return object;
}

void SharedObjects::drop_gone() {
  // An event on the file itself has no name after it.
  for (inotify_event event{}; ::read(deletions_.get(), &event, sizeof event) == sizeof event;) {
    if ((event.mask & IN_DELETE_SELF) != 0) {
      std::unique_lock lock(mutex_);
      const Pointer gone = by_inode_.extract(watches_.extract(event.wd).mapped()).mapped();
      count_ = by_inode_.size();
      lock.unlock();
      // A list of victims may refer to it for a long time yet.
      gone->for_each(gone->positions(),
                     [](uintptr_t, Region& region) { region.forget(~PageSet()); });
    }
  }
}

std::optional<SharedMapping> SharedObjects::resolve(const Mapping& mapping) const {
  Pointer object = mapping.shared_inode != 0 ? find(mapping.shared_inode) : nullptr;
  if (!object) {
    return std::nullopt;
  }
  // mremap() can make a mapping longer than its object. The rest raises SIGBUS, without a pager
  // too, unless the file has been enlarged.
  const uint64_t bytes =
      std::min(mapping.range.bytes(), minus_or_zero(object->bytes(), mapping.offset));
  return SharedMapping{std::move(object),
                       {mapping.range.start, mapping.range.start + bytes},
                       SharedObject::kOrigin + mapping.offset};
}

std::vector<SharedMapping> SharedObjects::mappings_in(const MemoryView& view) const {
  std::vector<SharedMapping> found;
  for (const Mapping& mapping : view.anonymous_shared_mappings()) {
    if (auto known = resolve(mapping)) {
      found.push_back(*std::move(known));
    }
  }
  return found;
}

}  // namespace spillway::pager
