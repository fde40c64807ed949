#include "pager/eviction/shared_reclaim.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

// For a child that is being forked to become known.
constexpr Duration kNewChildPatience = 20ms;

// A stop would only wake it, and make its waits page their words in again.
bool is_idle(pid_t process) {
  return std::ranges::all_of(threads_of(process), [](pid_t thread) {
    const auto call = sleeping_call(thread);
    return call && call->number >= 0;
  });
}

}  // namespace

SharedReclaim::SharedReclaim(const PageOutPath& path, const SpaceRegistry& spaces,
                             const SharedObjects& objects, const Victim& victim, const Lane& lane)
    : path_(path),
      spaces_(spaces),
      objects_(objects),
      owner_(victim.object),
      object_(*victim.object),
      detector_(object_.detector()),
      base_(victim.base),
      region_(*object_.map().find(base_)),
      sample_(victim.extent == Extent::kSample),
      buffer_(lane.buffer.data()) {}

size_t SharedReclaim::run() {
  const Status outcome = evict();
  spdlog::trace("{} {:#x} of shared memory {}: {} evicted, {} left behind{}",
                sample_ ? "sampled" : "reclaimed", base_, object_.inode(), punched_.size(),
                left_behind_.size(), outcome ? "" : ", because " + outcome.error().message);
  const std::lock_guard lock(region_);
  if (!outcome && chosen_.empty()) {
    // The policy must hear of this attempt, or the region would stay the best victim.
    region_.heat.evict({}, region_.out(), monotonic_now());
  }
  region_.heat.costly_since = monotonic_now();
  region_.heat.costly_pages = left_behind_.size();
  return punched_.size();
}

Status SharedReclaim::evict() {
  if (!detector_) {
    return failure("no process maps it");
  }
  TRY_ASSIGN(const Fd opened, detector_->open());
  TRY_ASSIGN(FileRegion file, FileRegion::map(opened, base_ - SharedObject::kOrigin));
  choose(file);
  if (chosen_.empty()) {
    return {};
  }
  PageSet held;
  const Status ready = [&]() -> Status {
    if (!visit_every_space(spaces_, kNewChildPatience,
                           std::bind_front(&SharedReclaim::protect_in, this))) {
      return failure("a process could not be reached");
    }
    // Whoever locks a mutex from now on writes to its page, and so keeps it. An exiting thread
    // cannot write to a protected page, so those of mutexes that are held are released at once.
    const PageSet needed =
        writable_.empty() ? PageSet() : pages_needed_at_exit(Age::kCurrent) & chosen_;
    unprotect(needed);
    stops_.clear();
    const PageSet leaving = chosen_ - needed - staying_ - path_.splices.awaited(object_, base_);
    // Write protection does not keep a pipe or a device from taking a page only to read it.
    const bool all_suspect = some_process_pins_ || !path_.splices.hears_every_process();
    held = file.find_free_to_go(leaving, all_suspect ? leaving : leaving & writable_);
    left_behind_ |= chosen_ - held;
    // So that arming them all, once they have left, needs no memory.
    TRY(detector_->arm(base_ - SharedObject::kOrigin, held.first(1)));
    return file.hold(held);
  }();
  commit(file, ready ? held : PageSet());
  const Status read = punched_.empty() ? ready : file.read(buffer_);
  path_.budget.measure();
  publish(static_cast<bool>(read));
  unprotect(chosen_ - punched_);
  stops_.clear();
  evicted_.page_out();
  return read;
}

// If it chooses any, the eviction has begun, and commit() must follow.
void SharedReclaim::choose(FileRegion& file) {
  const Instant now = monotonic_now();
  // The file may have been enlarged, beyond what the detector covers.
  const PageSet own = PageSet::within(base_, object_.positions());
  const PageSet resident = file.resident() & own;
  // Whoever holds a mutex, or has a thread's record, has written to its page.
  const PageSet kept = (resident - object_.read_only(base_)).empty()
                           ? PageSet()
                           : pages_needed_at_exit(Age::kRecent);
  const PageSet walked = object_.policies.being_walked(base_, now);
  const std::lock_guard lock(region_);
  // Pages may have arrived since the first look, or have been removed without the map's hearing.
  const PageSet there = (file.resident() & own) - region_.out();
  region_.set_mapped(there);
  const PageSet costly = kept | (there - resident);
  const PageSet idle = there - costly - region_.arriving() - walked;
  chosen_ = sample_ ? region_.heat.sample(idle, region_.out(), now)
                    : region_.heat.evict(idle, region_.out(), now);
  left_behind_ = costly & there;
  writable_ = chosen_.empty() ? PageSet() : object_.begin_eviction(base_, chosen_);
}

PageSet SharedReclaim::pages_needed_at_exit(Age age) const {
  PageSet needed;
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    if (const auto view = space->process().lasting_view()) {
      needed |= pages_needed_by(*space, *view, age);
    }
  }
  return needed;
}

PageSet SharedReclaim::pages_needed_by(PagedSpace& space, const MemoryView& view, Age age) const {
  const std::vector<SharedMapping> mappings = mappings_of(object_, objects_, space, view);
  if (mappings.empty()) {
    return {};
  }
  const pid_t process = space.process().checked_pid();
  AwaitedMutexes& awaited = path_.exit_pages.awaited_mutexes();
  if (age == Age::kCurrent || awaited.look_is_due(process)) {
    awaited.look_at(process);
  }
  std::vector<Range> written = find_exit_pages(process, view);
  std::ranges::copy(path_.exit_pages.last_seen(process), std::back_inserter(written));
  PageSet needed;
  for (const SharedMapping& mapping : mappings) {
    for (const Range pages : written) {
      needed |= PageSet::within(base_, mapping.positions_of(pages));
      if (pages.overlaps(mapping.addresses)) {
        object_.has_kernel_written_words = true;
      }
    }
  }
  return needed;
}

PageSet SharedReclaim::pages_of(std::span<const uintptr_t> words,
                                std::span<const SharedMapping> mappings) const {
  PageSet pages;
  for (const SharedMapping& mapping : mappings) {
    for (const uintptr_t word : words) {
      if (mapping.addresses.contains(word) && region_of(mapping.position_of(word)) == base_) {
        pages.add(index_in_region(mapping.position_of(word)));
      }
    }
  }
  return pages;
}

// mremap() can extend a mapping in place at any moment, without an event and without protection.
// Only the process's next mapping of the object is sure to stop it, as that cannot go unnoticed.
PageSet SharedReclaim::within_reach_of_growth(std::span<const SharedMapping> mappings) const {
  PageSet pages;
  for (size_t i = 0; i < mappings.size(); ++i) {
    const SharedMapping& mapping = mappings[i];
    const uintptr_t next = i + 1 < mappings.size() ? mappings[i + 1].addresses.start : UINTPTR_MAX;
    const uintptr_t end = std::min(mapping.fully_grown().end, next);
    pages |= PageSet::within(base_, {mapping.positions().end, mapping.position_of(end)});
  }
  return pages;
}

// The protection of the read-only pages is checked, so that no byte depends on having seen every
// way in which a mapping can come to lack it.
bool SharedReclaim::protect_in(PagedSpace& space, const MemoryView& view) {
  bool complete = false;
  PageSet unprotected;
  PageSet spared;
  // Neither an exiting thread nor FUTEX_LOCK_PI can write to a protected page.
  if (object_.has_kernel_written_words && !writable_.empty() &&
      !mappings_of(object_, objects_, space, view).empty()) {
    const bool with_futexes = path_.exit_pages.awaited_mutexes().any_seen();
    if (with_futexes) {  // See ExitPages::stop_if_needed().
      path_.exit_pages.awaited_mutexes().look_at(space.process().checked_pid());
    }
    if (with_futexes || !is_idle(space.process().pid())) {
      stops_.push_back(space.process().stop_threads());
    }
    if (with_futexes) {
      spared = pages_of(stops_.back().possible_futex_words(),
                        mappings_of(object_, objects_, space, view));
    }
    spared |= pages_needed_by(space, view, Age::kRecent);
    staying_ |= spared;
  }
  with_steady_layout(space, [&] {
    complete = true;
    unprotected = {};
    const std::vector<SharedMapping> mappings = mappings_of(object_, objects_, space, view);
    staying_ |= within_reach_of_growth(mappings);
    for (const SharedMapping& mapping : mappings) {
      const PageSet mapped = PageSet::within(base_, mapping.positions());
      ((writable_ - spared) & mapped).for_each_run(base_, [&](Range run) {
        complete &= space.process().uffd().write_protect(mapping.addresses_of(run));
      });
      if (PageSet unseen = (chosen_ - writable_) & mapped; !unseen.empty()) {
        view.find_protected(mapping.addresses_of(region_range(base_)), [&](uintptr_t page) {
          unseen.remove(index_in_region(mapping.position_of(page)));
        });
        unprotected |= unseen;
      }
    }
  });
  // A device may also pin a page only to read it, for as long as it likes, and must see later
  // writes.
  some_process_pins_ |= status_number(space.process().any_thread().value_or(0), "VmPin") > 0;
  const std::lock_guard lock(region_);
  object_.note_writable(base_, unprotected);
  return complete;
}

// If this misses a page, the next write to it sees to that.
void SharedReclaim::unprotect(const PageSet& pages) const {
  const auto unprotect_in = [&](PagedSpace& space, const MemoryView& view) {
    with_steady_layout(space, [&] {
      for (const SharedMapping& mapping : mappings_of(object_, objects_, space, view)) {
        (pages & PageSet::within(base_, mapping.positions())).for_each_run(base_, [&](Range run) {
          space.process().uffd().allow_writes(mapping.addresses_of(run));
        });
      }
    });
    return true;
  };
  if (!pages.empty()) {
    visit_every_space(spaces_, 0s, unprotect_in);
  }
}

// With the region locked, no write is let through and no copy begins. A fault on a page that has
// just been punched out waits for the lock too, and then finds the page out.
void SharedReclaim::commit(FileRegion& file, const PageSet& held) {
  const std::shared_lock no_event(objects_.event_lock);
  const std::lock_guard lock(region_);
  const PageSet read_only = object_.read_only(base_);
  const bool postponed = region_.copies_in_flight > 0 || objects_.dumps_under_way > 0 ||
                         !object_.is_evictable() || object_.detector() != detector_;
  punched_ = postponed ? PageSet() : file.punch((held & read_only) - region_.arriving());
  // An unarmed page that is out counts as removed.
  while (!detector_->arm(base_ - SharedObject::kOrigin, punched_)) {
    std::this_thread::sleep_for(1ms);
  }
  left_behind_ |= postponed ? PageSet() : (held & read_only) - punched_;
  object_.note_writable(base_, chosen_ - punched_);
  object_.end_eviction(base_);
  evicted_.record(punched_, [&](auto& slots) { region_.note_evicted(punched_, slots); });
}

void SharedReclaim::publish(bool readable) {
  evicted_.check_old_slots();
  if (readable) {
    punched_.for_each([&](size_t page) { evicted_.classify(page, buffer_ + page * kPageSize); });
  }
  evicted_.publish();
  const std::lock_guard lock(region_);
  evicted_.tell(region_);
}

}  // namespace spillway::pager
