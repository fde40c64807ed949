#include "pager/dumps/core_dumps.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <csignal>

#include "container/ptrace_calls.h"
#include "os/threads.h"
#include "pager/dumps/core_completion.h"
#include "pager/process/dumps/core_warning.h"

namespace spillway::pager {
namespace {

using Notice = DumpNotices::Notice;

constexpr size_t kDumpsRemembered = 1024;
constexpr Duration kNamePatience = 5s;
constexpr Duration kSeizePause = 50us;
// kernel.core_pattern can be changed, and a program can change its own limit.
constexpr Duration kReviewInterval = 1s;

// A forked child runs a moment before its space is listed.
SpaceRegistry::Pointer space_of(const SpaceRegistry& spaces, pid_t thread) {
  const bool is_paged =
      read_file(proc_path(thread, "maps")).value_or("").find(kCoreWarning) != std::string::npos;
  for (const Instant deadline = monotonic_now() + kNamePatience; true;) {
    SpaceRegistry::Pointer space = spaces.identify(thread);
    if (space || !is_paged || monotonic_now() > deadline) {
      return space;
    }
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace

CoreDumps::CoreDumps(const Cgroup& cgroup, const DumpStandIn& stand_in, Tracer& tracer,
                     const SpaceRegistry& spaces, SharedObjects& shared, BackingStore& backing,
                     MemoryBudget& budget, CoreBan& core_ban, const Counters& counters,
                     bool partial_cores, bool has_total)
    : cgroup_(cgroup),
      stand_in_(stand_in),
      tracer_(tracer),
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
  stand_in_.begin();
  thread_ = start_thread("core-dumps", [this] { listen(); });
}

CoreDumps::~CoreDumps() {
  ::eventfd_write(closed_.get(), 1);
  thread_.join();
  repairs_.clear();
  stand_in_.end();
  core_ban_.review(std::nullopt);
}

void CoreDumps::listen() {
  // The dump does not wait. A repair must seize its thread before it ends.
  // So this thread is real-time, and those that it starts begin so.
  const sched_param lowest_real_time{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_FIFO, &lowest_real_time);
  std::array waits = {pollfd{closed_.get(), POLLIN}, pollfd{stand_in_.fd().get(), POLLIN},
                      pollfd{notices_ ? notices_->fd().get() : -1, POLLIN}};
  for (Instant reviewed_at = monotonic_now(); waits[0].revents == 0;) {
    ::poll(waits.data(), waits.size(), kReviewInterval / 1ms);
    while (const auto notice = notices_ ? notices_->read() : std::nullopt) {
      consider(*notice);
    }
    // Its notice is older, so that has been read by now, or has been dropped.
    if (const auto held = waits[1].revents != 0 ? stand_in_.take() : std::nullopt) {
      start_repair([this, held] {
        complete(held->dump);
        DumpStandIn::release(*held);
      });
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
    if (forget(notice.thread) && counters_.paged_out > 0 &&
        (spaces_.has_known(notice.process) || spaces_.has_known(notice.parent))) {
      spdlog::error(
          "process {} dumped core before the pager could step in: whatever it had paged out is "
          "zeros in that dump",
          notice.process);
    }
  } else if (const auto reason = core_ban_.reason_for(notice.process)) {
    spdlog::error("process {} has crashed, and is not to dump core because it is paged: {}",
                  notice.process, *reason);
  } else {
    {
      const std::lock_guard lock(mutex_);
      unheld_.push_front(notice.thread);
      unheld_.resize(std::min(unheld_.size(), kDumpsRemembered));
    }
    if (std::ranges::count(cgroup_.processes(), notice.process) > 0) {
      start_repair([this, notice] {
        if (const auto dump = seize(notice.thread, notice.process)
                                  ? await_dump(notice.thread, notice.process)
                                  : std::nullopt) {
          complete(*dump);
        }
      });
    }
  }
}

// On a thread of its own, whose exit ends any tracing.
void CoreDumps::start_repair(std::function<void()> repair) {
  repairs_.remove_if(
      [](const auto& earlier) { return earlier.wait_for(0s) == std::future_status::ready; });
  repairs_.push_back(start_task(kDumpHolder, std::move(repair)));
}

// The pager itself may be tracing the thread, as when the crash comes in a burst of growth. The
// other threads may be let go only once the kernel has killed them.
bool CoreDumps::seize(pid_t thread, pid_t process) {
  while (!seize_dying_thread(thread)) {
    const auto tracer = static_cast<pid_t>(status_number(thread, "TracerPid"));
    if (tracer == 0 || ::tgkill(::getpid(), tracer, 0) < 0 || has_exited(thread)) {
      return seize_dying_thread(thread);
    }
    if (status_number(thread, "CoreDumping") != 0) {
      tracer_.abandon(process);
    }
    std::this_thread::sleep_for(kSeizePause);
  }
  return true;
}

void CoreDumps::complete(const HeldDump& dump) {
  run_promptly(0, 0);
  if (const auto space = space_of(spaces_, dump.thread)) {
    forget(dump.thread);
    complete_core(dump, *space, shared_, backing_, in_memory_);
  }
}

// Whether it was about to dump, and had not been held.
bool CoreDumps::forget(pid_t thread) {
  const std::lock_guard lock(mutex_);
  return std::erase(unheld_, thread) > 0;
}

}  // namespace spillway::pager
