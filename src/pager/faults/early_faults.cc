#include "pager/faults/early_faults.h"

#include <sys/syscall.h>

#include <thread>

#include "container/procfs.h"
#include "pager/faults/lost_page.h"

namespace spillway::pager {
namespace {

constexpr Duration kTimeToMeetPoison = 100ms;
constexpr Duration kPauseBetweenTries = 100us;

// The kernel gives up filling at a poisoned page, and the thread then waits for its event to be
// read. So `contents` take the poison's place before it runs any code. False if the page has a
// marker, and so cannot be poisoned.
bool end_filling_at(ProcessHandle& process, pid_t thread, Range page, const std::byte* contents) {
  const Userfaultfd& uffd = process.unhindered();
  const Tracer::PtraceStop stop = process.stop_threads();
  const auto sharers = process.stop_sharers();
  // A call that has not moved its mapping has no event to wait for, and may have ended.
  const bool is_in_call = sleeping_call(thread).value_or(SleepingCall()).number == SYS_mremap;
  if (!is_in_call || uffd.poison(page.start).pages == 0) {
    return false;
  }
  stop.finish_filling(thread);
  for (const Tracer::PtraceStop& sharer :
       sharers ? *sharers : std::span<const Tracer::PtraceStop>()) {
    sharer.finish_filling(thread);
  }
  process.uffd().wake(page);
  for (const Instant until = monotonic_now() + kTimeToMeetPoison;
       !sleeping_call(thread) && monotonic_now() < until;) {
    std::this_thread::sleep_for(kPauseBetweenTries);
  }
  int error = 0;
  while ((error = uffd.copy(page, contents).error) == ENOMEM || error == EAGAIN) {
    std::this_thread::sleep_for(kPauseBetweenTries);
  }
  if (error == EEXIST) {  // Another process has brought the shared page in. Asking maps it.
    uffd.is_registered_shared(page.start);
  }
  return error == 0;
}

// While a fork hinders the barrier too, no userfaultfd of a young child can fill a page. But it can
// be unregistered for a moment, in which a read maps the zero page. That would drop a marker.
bool fill_unregistered(ProcessHandle& process, pid_t thread, Range page, const MemoryView& view) {
  bool is_occupied = false;
  if (sleeping_call(thread).value_or(SleepingCall()).number != SYS_mremap ||
      !view.find_occupied(page, [&](uintptr_t, bool) { is_occupied = true; }) || is_occupied ||
      !process.uffd().unregister_range(page)) {
    return false;
  }
  std::byte first{};
  const Status read = view.peek(std::array{Range{page.start, page.start + 1}}, &first);
  (void)process.uffd().register_range(page);  // Or else the scanner will.
  return static_cast<bool>(read);
}

}  // namespace

bool EarlyFaults::serve(ProcessHandle& process, pid_t thread, uintptr_t page, bool is_empty) {
  static constexpr std::array<std::byte, kPageSize> kZeros{};
  const Range one = Range::of_pages(page, 1);
  const auto view = process.lasting_view();
  const auto mapping = view ? view->mapping_from(page) : std::nullopt;
  const auto shared = mapping ? path_.shared.resolve(*mapping) : std::nullopt;
  bool filled = false;
  if (shared && shared->addresses.contains(page)) {
    filled = fill_shared_page(process, thread, page, *shared);
  } else if (is_empty && !process.has_bystander() && process.fork_is_under_way()) {
    filled = mapping && mapping->anonymous && mapping->range.contains(page) &&
             fill_unregistered(process, thread, one, *view);
  } else if (is_empty && room_is_short()) {
    filled = end_filling_at(process, thread, one, kZeros.data());
  } else if (is_empty) {
    filled = static_cast<bool>(process.unhindered().map_zero_page(one));
  }
  if (filled) {
    process.uffd().wake(one);
  }
  return filled;
}

bool EarlyFaults::room_is_short() const {
  const MemoryBudget::Reading reading = path_.budget.measure();
  return reading.unpromised() < reading.watermarks.throttle;
}

// A transfer may have claimed the page, and be waiting for the LayoutLock. It will find it in.
bool EarlyFaults::fill_shared_page(ProcessHandle& process, pid_t thread, uintptr_t page,
                                   const SharedMapping& mapping) {
  SharedObject& object = *mapping.object;
  const uintptr_t base = region_of(mapping.position_of(page));
  const size_t index = index_in_region(mapping.position_of(page));
  Region& region = object.map().find_or_add(base, monotonic_now());
  const bool is_last = room_is_short();
  const std::shared_lock no_removal(path_.shared.event_lock);
  std::unique_lock lock(region);
  if (!object.forget_removed(base, region)) {
    return false;
  }
  const std::array slot{region.source(index)};
  path_.backing.slots().share(slot);
  ++region.copies_in_flight;
  object.note_writable(base, PageSet::only(index));
  lock.unlock();

  const Userfaultfd& uffd = process.unhindered();
  const Range one = Range::of_pages(page, 1);
  alignas(kPageSize) std::array<std::byte, kPageSize> contents{};
  bool filled = false;
  if (slot[0] == kNoSlot || fetch(slot[0], contents.data())) {
    filled = is_last ? end_filling_at(process, thread, one, contents.data())
                     : uffd.copy(one, contents.data()).pages > 0;
  } else {
    poison_lost_page(path_.counters, process, page, [&] { return uffd.poison(page).pages > 0; });
  }

  lock.lock();
  --region.copies_in_flight;
  if (filled) {
    region.note_arrived(PageSet::only(index), false);
    std::erase_if(region.waiters, [&](const auto& waiter) { return waiter.page == index; });
  }
  lock.unlock();
  path_.backing.slots().release(slot);
  return filled;
}

bool EarlyFaults::fetch(Slot slot, std::byte* into) {
  const std::lock_guard lock(reader_mutex_);
  if (!reader_) {
    reader_.emplace(path_.backing);
  }
  const bool fetched = reader_->read(std::array{slot}, into, Urgency::kDemand) == 0;
  path_.counters.paged_in += fetched ? 1 : 0;
  return fetched;
}

}  // namespace spillway::pager
