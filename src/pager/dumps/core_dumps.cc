#include "pager/dumps/core_dumps.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include "container/dumps/core_file.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

using Notice = DumpNotices::Notice;

constexpr size_t kClaimsRemembered = 64;
// kernel.core_pattern can be changed, and a program can change its own limit.
constexpr Duration kReviewInterval = 1s;

struct Death {
  bool dumped = false;
  bool stopped = false;  // On its way out, with its memory and its working directory.
};

Death await_death(pid_t traced_thread) {
  siginfo_t info{};
  while (::waitid(P_PID, traced_thread, &info, WSTOPPED | WEXITED | WNOWAIT | __WALL) < 0 &&
         errno == EINTR) {
  }
  if (unsigned long status = 0;
      info.si_code == CLD_TRAPPED && ::ptrace(PTRACE_GETEVENTMSG, traced_thread, 0, &status) == 0) {
    return {.dumped = WCOREDUMP(status) != 0, .stopped = true};
  }
  return {.dumped = info.si_code == CLD_DUMPED};
}

void report_missed(pid_t process) {
  spdlog::error(
      "process {} dumped core before the pager could step in: whatever it had paged out is zeros "
      "in that dump",
      process);
}

Status put_evicted_pages(const CoreFile& core, PageMap& map, Range range,
                         BackingStore::Reader& reader) {
  std::vector<std::byte> data(kMaxBatchPages * kPageSize);
  for (uintptr_t base = region_of(range.start); base < range.end; base += kRegionBytes) {
    const Region* region = map.find(base);
    const PageSet cold = region ? region->out() & PageSet::within(base, range) : PageSet();
    for (size_t page = cold.next(0); page < kRegionPages; page = cold.next(page)) {
      const uintptr_t address = base + page * kPageSize;
      std::vector<Slot> slots;
      while (page < kRegionPages && cold.has(page) && slots.size() < kMaxBatchPages) {
        slots.push_back(region->slot(page++));
      }
      if (reader.read(slots, data.data(), Urgency::kReadAhead) != 0) {
        return failure("pages from {:#x} on are lost", address);
      }
      TRY(core.write(address, std::span(data).first(slots.size() * kPageSize)));
    }
  }
  return {};
}

// Leaves the file alone if the page is not in memory, or is all zeros.
Status put_resident_page(const CoreFile& core, const MemoryView& view, uintptr_t address) {
  std::array<std::byte, kPageSize> data;
  const bool wanted =
      view.peek(std::array{Range::of_pages(address, 1)}, data.data()) && !is_all_zeros(data.data());
  return wanted ? core.write(address, data) : Status();
}

// A page that was being read ahead may have arrived after the dump had passed its address.
Status put_late_arrivals(const CoreFile& core, PageMap& map, Range range, const MemoryView& view) {
  std::vector<uintptr_t> bases;
  map.for_each(range, [&](uintptr_t base, const Region&) { bases.push_back(base); });
  std::array<std::byte, kPageSize> data;
  for (const uintptr_t base : bases) {
    const PageSet pages = map.find(base)->resident() & PageSet::within(base, range);
    for (size_t page = pages.next(0); page < kRegionPages; page = pages.next(page + 1)) {
      const uintptr_t address = base + page * kPageSize;
      TRY(core.read(address, data));
      if (is_all_zeros(data.data())) {
        TRY(put_resident_page(core, view, address));
      }
    }
  }
  return {};
}

// The kernel abandons a dump if the container has no memory for its page cache. This writes the
// rest.
Status put_remainder(CoreFile& core, pid_t thread, const MemoryView& view) {
  TRY_ASSIGN(const std::vector<Range> blank, core.extend(thread));
  std::vector<Range> wanted;
  for (const Range range : blank) {
    if (const auto mapping = view.mapping_from(range.start); mapping && !mapping->anonymous) {
      wanted.push_back(range & mapping->range);
    } else if (mapping && !view.scan(range, [&](Range run, Residence) { wanted.push_back(run); })) {
      return failure("the memory from {:#x} on cannot be looked at", range.start);
    }
  }
  for (const Range range : wanted) {
    for (uintptr_t page = range.start; page < range.end; page += kPageSize) {
      TRY(put_resident_page(core, view, page));
    }
  }
  return {};
}

void complete_dump(pid_t thread, pid_t process, PagedSpace& space, SharedObjects& shared,
                   BackingStore& backing, CoresInMemory& in_memory) {
  // Other processes may be using the shared memory. What is resident of it must stay only until it
  // has been read, and not for as long as it takes to fetch the rest.
  ++shared.dumps_under_way;
  std::shared_ptr<void> shared_pages_stay(nullptr, [&](void*) { --shared.dumps_under_way; });
  std::unique_lock lock(space.layout_lock());
  PageMap map = space.map().copy(kUserAddresses, 0);
  lock.unlock();
  if (const auto view = space.process().lasting_view()) {
    for (const SharedMapping& mapping : shared.mappings_in(*view)) {
      (void)mapping.object->forget_removed();
      mapping.copy_into(map);
    }
  }
  uint64_t evicted_bytes = 0;
  map.for_each(kUserAddresses, [&](uintptr_t, const Region& region) {
    evicted_bytes += region.out().size() * kPageSize;
  });

  auto core = CoreFile::find(thread, space.process().name_page(), space.process().name());
  if (!core) {
    if (evicted_bytes > 0) {
      spdlog::error("the core dump of process {} has zeros for the {} that were paged out: {}",
                    process, format_size(evicted_bytes), core.error().message);
    }
    return;
  }
  const Status completed = in_memory.account_for(*core, [&]() -> Status {
    BackingStore::Reader reader(backing);
    TRY(core->set_valid(false));  // Should we be killed, it must not pass for whole.
    TRY_ASSIGN(const MemoryView view, MemoryView::open(thread));
    TRY(put_remainder(*core, thread, view));
    for (const Range range : core->ranges()) {
      TRY(put_late_arrivals(*core, map, range, view));
    }
    shared_pages_stay.reset();
    for (const Range range : core->ranges()) {
      TRY(put_evicted_pages(*core, map, range, reader));
    }
    TRY(core->is_cut_short() ? Status() : core->withdraw_warning());
    return core->set_valid(true);
  });
  if (!completed) {
    spdlog::error("the core dump of process {} is incomplete, and has been marked as invalid: {}",
                  process, completed.error().message);
  }
}

}  // namespace

CoreDumps::CoreDumps(const Cgroup& cgroup, const SpaceRegistry& spaces, SharedObjects& shared,
                     BackingStore& backing, MemoryBudget& budget, CoreBan& core_ban,
                     const Counters& counters, bool partial_cores, bool has_total)
    : cgroup_(cgroup),
      spaces_(spaces),
      shared_(shared),
      backing_(backing),
      in_memory_(budget, has_total),
      core_ban_(core_ban),
      counters_(counters),
      partial_cores_(partial_cores),
      notices_(DumpNotices::subscribe()),
      closed_(::eventfd(0, EFD_CLOEXEC)) {
  if (!notices_ && partial_cores_) {
    spdlog::warn("core dumps from this container will have zeros for what is paged out: {}",
                 notices_.error().message);
  }
  review_ban();
  thread_ = start_thread("core-dumps", [this] { listen(); });
}

CoreDumps::~CoreDumps() {
  ::eventfd_write(closed_.get(), 1);
  thread_.join();
  repairs_.clear();
  core_ban_.review(std::nullopt);
}

void CoreDumps::listen() {
  // The dump does not wait. A repair must seize its thread before it ends, and before the throttle
  // does. So this thread is real-time, and those that it starts begin so.
  const sched_param lowest_real_time{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_FIFO, &lowest_real_time);
  std::array waits = {pollfd{closed_.get(), POLLIN},
                      pollfd{notices_ ? notices_->fd().get() : -1, POLLIN}};
  for (Instant reviewed_at = monotonic_now(); waits[0].revents == 0;) {
    ::poll(waits.data(), waits.size(), kReviewInterval / 1ms);
    while (const auto notice = notices_ ? notices_->read() : std::nullopt) {
      consider(*notice);
    }
    if (const Instant now = monotonic_now(); now - reviewed_at >= kReviewInterval) {
      reviewed_at = now;
      review_ban();
      in_memory_.release_deleted();
    }
  }
}

void CoreDumps::review_ban() {
  const auto mendable = notices_ ? CoreFile::pattern() : notices_.error();
  core_ban_.review(mendable || partial_cores_ ? std::nullopt
                                              : std::optional(mendable.error().message));
}

void CoreDumps::consider(const Notice& notice) {
  if (notice.kind == Notice::kOverflow) {
    spdlog::warn("a core dump may have gone unnoticed; it would have zeros for what was paged out");
  } else if (notice.kind == Notice::kHasDumped) {
    // A child that was forked a moment ago is known only by its parent.
    if ((spaces_.has_known(notice.process) || spaces_.has_known(notice.parent)) &&
        counters_.paged_out > 0 && claim(notice.process)) {
      report_missed(notice.process);
    }
  } else if (const auto reason = core_ban_.reason_for(notice.process)) {
    spdlog::error("process {} has crashed, and is not to dump core because it is paged: {}",
                  notice.process, *reason);
  } else if (std::ranges::count(cgroup_.processes(), notice.process) > 0) {
    repairs_.remove_if(
        [](const auto& repair) { return repair.wait_for(0s) == std::future_status::ready; });
    repairs_.push_back(
        start_task("core-repair", [this, notice] { repair_dump(notice.thread, notice.process); }));
  }
}

// On a thread of its own, whose exit ends the tracing.
void CoreDumps::repair_dump(pid_t thread, pid_t process) {
  if (::ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACEEXIT) < 0) {
    return;
  }
  run_promptly(0, 0);
  claim(process);
  const Death death = await_death(thread);
  if (death.dumped && !death.stopped) {
    report_missed(process);
  } else if (const auto space = death.dumped ? spaces_.identify(thread) : nullptr) {
    complete_dump(thread, process, *space, shared_, backing_, in_memory_);
  }
}

// False if it has been claimed already.
bool CoreDumps::claim(pid_t process) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::count(claimed_, process) > 0) {
    return false;
  }
  claimed_.push_front(process);
  claimed_.resize(std::min(claimed_.size(), kClaimsRemembered));
  return true;
}

}  // namespace spillway::pager
