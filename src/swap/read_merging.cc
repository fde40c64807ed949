#include "swap/read_merging.h"

#include <spdlog/spdlog.h>

#include "block/queue_settings.h"
#include "os/kernel_settings.h"
#include "os/threads.h"
#include "swap/folder.h"

namespace spillway::swap {
namespace {

constexpr Duration kChangeOfMergingIsStuckAfter = 3s;
constexpr Duration kRestAfterFailedChange = 1s;

void set_mark(const Path& mark, bool exists) {
  if (exists) {
    (void)write_file(mark, "");
  } else {
    ::unlink(mark.c_str());
  }
}

}  // namespace

ReadMerging::ReadMerging(EventLoop& loop, uint32_t areas) : loop_(loop), queues_(areas) {
  loop_.post([this] { apply_to_host(); });  // An earlier server may have left things otherwise.
}

void ReadMerging::add_device(uint32_t area, Path node) {
  start_thread("swap-merging", [&queue = queues_.at(area), node = std::move(node)] {
    keep_as_wanted(queue, node);
  }).detach();
}

void ReadMerging::note(uint32_t area, const VolumeStats& stats, bool has_stalled_requests) {
  const bool all_have_spares = stats.spareless_bytes == 0;
  const Merging wanted = all_have_spares ? Merging::kOn : Merging::kOff;
  if (Queue& queue = queues_.at(area);
      !has_stalled_requests && queue.wanted.exchange(wanted) != wanted) {
    queue.wanted.notify_one();
  }
  bool has_changed = false;
  for (const auto& [areas, is_among] :
       {std::pair{&with_spares_used_up_, !all_have_spares && stats.degraded_bytes != 0},
        {&with_lost_, stats.lost_bytes != 0},
        {&with_unreachable_, stats.unreachable_bytes != 0}}) {
    const uint32_t own = 1U << area;
    const uint32_t before = is_among ? areas->fetch_or(own) : areas->fetch_and(~own);
    has_changed |= ((before & own) != 0) != is_among;
  }
  if (has_changed) {
    loop_.post([this] { apply_to_host(); });
  }
}

bool ReadMerging::is_change_stuck(uint32_t area) const {
  return queues_.at(area).changing_since.load() < monotonic_now() - kChangeOfMergingIsStuckAfter;
}

void ReadMerging::keep_as_wanted(Queue& queue, const Path& node) {
  for (Merging present = Merging::kUndecided; true;) {
    queue.wanted.wait(present);
    present = queue.wanted;
    queue.changing_since = monotonic_now();
    const Status changed = block::set_merging(node, present == Merging::kOn);
    queue.changing_since = Instant::max();
    if (!changed) {
      spdlog::warn("cannot set whether {} merges: {}", node.string(), changed.error().message);
      std::this_thread::sleep_for(kRestAfterFailedChange);
      present = queue.wanted = Merging::kUndecided;  // The next note() asks again.
    }
  }
}

void ReadMerging::apply_to_host() const {
  const Path file = "/proc/sys/vm/page-cluster";
  const KernelSettings settings(folder::kHostSettings);
  const bool some_are_unreadable = (with_lost_ | with_unreachable_) != 0;
  if (!some_are_unreadable && with_spares_used_up_ == 0) {
    settings.restore(file);
  } else if (const Status set = settings.impose(file, "0"); !set) {
    spdlog::warn("cannot set how many slots the kernel reads at once: {}", set.error().message);
  }
  set_mark(folder::kUnreadable, some_are_unreadable);
  set_mark(folder::kUnreachable, with_unreachable_ != 0);
}

}  // namespace spillway::swap
