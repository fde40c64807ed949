#include "pager/pager.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <set>

#include "os/threads.h"
#include "pager/shared/shared_messages.h"
#include "pager/shared/shared_transfer.h"

namespace spillway::pager {
namespace {

constexpr Duration kLetGoPatience = 2s;
// A donor whose disk is busy holds up page-outs for seconds.
constexpr Duration kPageOutPatience = 20s;
// An evicting thread needs 4 MiB of buffers, which a small container would have to make room for.
constexpr uint64_t kSmallLimit = 2 * kGiB;
constexpr size_t kEvictorsIfSmall = 3;

// By default each of some thirty threads gets an arena, which keeps whatever was once freed in it.
void keep_heap_small() {
  constexpr int kArenas = 2;
  constexpr int kMappedFrom = 128 * kKiB;
  ::mallopt(M_ARENA_MAX, kArenas);
  ::mallopt(M_MMAP_THRESHOLD, kMappedFrom);
}

SizeOptions with_record_of_limit(SizeOptions size, const PagerRecord& record) {
  size.on_configured = [&record](uint64_t limit) { record->configured_limit = limit; };
  return size;
}

}  // namespace

Status Pager::check_host() {
  TRY(Userfaultfd::check_support());
  TRY(FdKeepAlive::create());
  return MemoryView::check_support();
}

Pager::Pager(const Cgroup& cgroup, const Watchdog& watchdog, uint64_t limit, SizeOptions size,
             Cpus cpus, EventLoop& loop, PageStore& store, StallMonitor::Listener on_stalls,
             UnsafeOptions unsafe, Fd listener, DebugOptions debug)
    : cgroup_(cgroup),
      dump_stand_in_(watchdog.dump_stand_in()),
      unsafe_(unsafe),
      demand_only_(debug.demand_only),
      trace_(std::move(debug.trace)),
      size_(with_record_of_limit(std::move(size), watchdog.record()), limit),
      cpu_cap_(cpus),
      budget_(cgroup, limit),
      backing_(loop, store),
      shared_(backing_.slots()),
      spaces_(cgroup, tracer_, backing_.slots(), trace_, SharedMessageReader(shared_, cgroup),
              std::bind_front(&EarlyFaults::serve, &early_faults_)),
      core_ban_(cgroup, spaces_),
      stall_monitor_(spaces_, tracer_, budget_, backing_, last_faults_, std::move(on_stalls)) {
  keep_heap_small();
  if (const auto keep_alive = spaces_.keep_alive()) {
    watchdog.record()->ring = (*keep_alive)->id();
  }
  if (listener) {
    referrals_.emplace(std::move(listener), tracer_, splices_, attach_gate_,
                       std::bind_front(&Pager::remove_helper, this),
                       std::bind_front(&Pager::pause_eviction, this));
  }
  const AttachPath path{cgroup_,  tracer_,         spaces_,
                        budget_,  core_ban_,       counters_,
                        shared_,  unsafe_.rings(), referrals_ ? &referrals_->listener() : nullptr,
                        splices_, attach_gate_,    watchdog.record()};
  limit_monitor_.emplace(path, size_, backing_, feedback_, watchdog, [this] { engage(); });
  if (size_.has_total() || size_.lender() != nullptr) {
    size_monitor_.emplace(path, size_, *limit_monitor_);
  }
}

Pager::~Pager() {
  size_monitor_.reset();
  limit_monitor_.reset();
  // A process may have entered the cgroup just as that seemed to have ended.
  if (const Status gone = has_let_go_ || spaces_.have_all_ended() ? Status() : let_go(); !gone) {
    spdlog::critical("killing the container, which its pager must leave: {}", gone.error().message);
    for (const pid_t process : processes()) {
      ::kill(process, SIGKILL);
    }
  }
  referrals_.reset();  // It may be waiting for a page.
  stall_monitor_.stop();
  core_dumps_.reset();
  budget_.close();
  backing_.abandon();
  evictor_.reset();
  fault_server_.reset();
}

std::vector<pid_t> Pager::processes() const {
  std::set<pid_t> all;
  for (const std::vector<pid_t>& some : {spaces_.processes(), cgroup_.processes()}) {
    all.insert(some.begin(), some.end());
  }
  return {all.begin(), all.end()};
}

void Pager::engage() {
  std::call_once(engaged_, [this] {
    stall_monitor_.start();
    fault_server_.emplace(spaces_, page_in_path(), feedback_, cpu_cap_, demand_only_);
    core_dumps_.emplace(cgroup_, dump_stand_in_, tracer_, spaces_, shared_, backing_, budget_,
                        core_ban_, counters_, unsafe_.partial_cores, size_.has_total());
    const PageOutPath page_out{budget_,   backing_, exit_pages_,
                               counters_, trace_,   twins_.emplace(backing_.slots()),
                               splices_};
    evictor_.emplace(spaces_, page_out, page_in_path(), feedback_,
                     std::clamp<size_t>(
                         usable_cpus() / 2, 1,
                         budget_.limit() > kSmallLimit ? Helper::kStagingLanes : kEvictorsIfSmall));
  });
}

// There is no evictor until there is a space.
std::unique_lock<std::shared_timed_mutex> Pager::pause_eviction() {
  return spaces_.all().empty() ? std::unique_lock<std::shared_timed_mutex>()
                               : evictor_->pause(kPageOutPatience);
}

void Pager::remove_helper(pid_t process) {
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    const auto injected = space->process().pid() == process ? space->process().injected() : nullptr;
    if (!injected || !injected->helper->alive() || injected->helper->is_held_up()) {
      continue;
    }
    // Its staging area goes with it, so no page may be on its way out.
    if (const auto paused = evictor_->pause(kPageOutPatience)) {
      injected->helper->dismiss();
      tracer_.forget(process);
    }
    // The kernel counts a thread for a moment after it has closed its files.
    for (const Instant until = monotonic_now() + kLetGoPatience;
         !injected->helper->alive() && thread_stat(injected->helper->id()) &&
         monotonic_now() < until;) {
      std::this_thread::sleep_for(100us);
    }
  }
}

uint64_t Pager::bytes_out() {
  const uint64_t heirs = spaces_.forks_with_pages_out();
  uint64_t pages = 0;
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    const std::lock_guard lock(space->layout_lock());
    space->reader().settle_layout();
    if (!space->process().gone()) {
      space->map().for_each(kUserAddresses,
                            [&](uintptr_t, const Region& region) { pages += region.out().size(); });
    }
  }
  // A child that has been missed has at least one.
  return (pages + shared_.pages_out() + spaces_.forks_with_pages_out() - heirs) * kPageSize;
}

bool Pager::page_in(const SpaceRegistry::Pointer& space, PageInstaller& installer) {
  const auto install = [&](std::span<const Transfer> transfers) {
    bool fitted = true;
    for (const Transfer& transfer : transfers) {
      fitted &= installer.install(transfer, fitted ? kLetGoPatience : 0s);
      PageInstaller::wake(transfer);
    }
    return fitted;
  };
  for (uintptr_t from = 0; true;) {
    std::vector<Transfer> transfers;
    {
      const std::lock_guard lock(space->layout_lock());
      space->map().for_each({from, kUserAddresses.end}, [&](uintptr_t base, Region& region) {
        if (transfers.empty()) {
          claim_in_batches(space, base, region, region.unclaimed(), backing_.slots(), transfers);
          from = base + kRegionBytes;
        }
      });
    }
    if (transfers.empty()) {
      return claim_shared_pages_out(shared_, space, backing_.slots(), install);
    }
    if (!install(transfers)) {
      return false;
    }
  }
}

// Without a pager the container has its configured limit: no less, and no loan either.
Status Pager::await_configured_limit() {
  if (!limit_monitor_) {
    return {};
  }
  const uint64_t round = limit_monitor_->rounds();
  while (limit_monitor_->rounds() < round + 2) {  // The first may have begun too early.
    limit_monitor_->wake();
    std::this_thread::sleep_for(1ms);
  }
  const uint64_t in_use = size_.lender() != nullptr ? size_monitor_->bytes_in_use() : 0;
  if (in_use > size_.configured()) {
    return failure("it uses {}, and its limit without a local loan is {}; raise the limit first",
                   format_size(in_use), format_size(size_.configured()));
  }
  return {};
}

Status Pager::page_in_everything() {
  TRY(await_configured_limit());
  PageInstaller installer(page_in_path());
  Instant progress_at = monotonic_now();
  // A fork or an mremap can meanwhile put evicted pages where we have already been, so it may take
  // more than one round.
  for (uint64_t out = bytes_out(), least = out; out > 0;) {
    budget_.give_up_reserve();  // It is there to be used now.
    const int64_t free = budget_.measure().free;
    const auto fits = [&](const auto& space) { return page_in(space, installer); };
    if (static_cast<int64_t>(out) > free || !std::ranges::all_of(spaces_.all(), fits)) {
      return failure("{} is paged out, and only {} is free under the limit; raise the limit first",
                     format_size(bytes_out()),
                     format_size(std::max<int64_t>(budget_.measure().free, 0)));
    }
    out = bytes_out();
    if (out < std::exchange(least, std::min(least, out))) {
      progress_at = monotonic_now();
    } else if (monotonic_now() - progress_at > kLetGoPatience) {
      return failure("{} of its pages are lost, and would read as zeros", format_size(out));
    }
  }
  return {};
}

Status Pager::let_go() {
  engage();
  const auto paused = evictor_->pause(kPageOutPatience);
  if (!paused) {
    return failure("its pages are waiting for room on a donor or on disk");
  }
  size_.set_letting_go(true);
  if (const Status paged_in = page_in_everything(); !paged_in) {
    size_.set_letting_go(false);
    budget_.set_starved(false);
    return paged_in;
  }
  evictor_->retire();
  size_monitor_.reset();
  limit_monitor_.reset();
  has_let_go_ = true;
  if (const auto keep_alive = spaces_.keep_alive()) {
    (*keep_alive)->retire();
  }
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    if (const auto injected = space->process().injected()) {
      (void)injected->helper->unmap(space->process().warning_page());
      injected->helper->dismiss();
    }
  }
  return {};
}

}  // namespace spillway::pager
