#include "pager/pager.h"

#include <malloc.h>

#include "base/knob.h"
#include "os/limits.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr Duration kLetGoPatience = 2s;

// By default each of some thirty threads gets an arena, which keeps whatever was once freed in it.
void keep_heap_small() {
  constexpr int kArenas = 2;
  constexpr int kMappedFrom = 128 * kKiB;
  ::mallopt(M_ARENA_MAX, kArenas);
  ::mallopt(M_MMAP_THRESHOLD, kMappedFrom);
}

}  // namespace

Status Pager::check_host() {
  TRY(Userfaultfd::check_support());
  TRY(Anchor::create());
  return MemoryView::check_support();
}

Pager::Pager(const Cgroup& cgroup, uint64_t limit, EventLoop& loop, PageStore& store,
             StallMonitor::Listener on_stalls, Leeway leeway, Study study)
    : services_(cgroup, limit, loop, store, leeway, std::move(study)),
      stall_monitor_(services_, std::move(on_stalls)) {
  raise_descriptor_limit();
  keep_heap_small();
  warden_.emplace(services_, [this] { engage(); });
}

Pager::~Pager() {
  warden_.reset();
  stall_monitor_.stop();
  core_dumps_.reset();
  services_.room.close();
  services_.backing.abandon();
  evictor_.reset();
  fault_server_.reset();
}

void Pager::engage() {
  std::call_once(engaged_, [this] {
    stall_monitor_.start();
    fault_server_.emplace(services_);
    core_dumps_.emplace(services_);
    evictor_.emplace(services_, std::clamp<size_t>(
                                    usable_cpus() / 2, 1,
                                    services_.room.limit() > 2 * kGiB ? size_t(KNOB("EV", 6)) : 3));
  });
}

uint64_t Pager::bytes_out() {
  uint64_t pages = services_.spaces.unborn();  // At least.
  for (const AddressSpaces::Pointer& space : services_.spaces.all()) {
    const std::lock_guard lock(*space);
    space->settle_layout();
    if (!space->gone()) {
      space->map().for_each(kUserAddresses,
                            [&](uintptr_t, const Region& region) { pages += region.out().size(); });
    }
  }
  return (pages + services_.spaces.unborn()) * kPageSize;
}

bool Pager::bring_home(const AddressSpaces::Pointer& space, PageInstaller& installer) {
  for (uintptr_t from = 0; true;) {
    std::vector<Transfer> transfers;
    {
      const std::lock_guard lock(*space);
      space->map().for_each({from, kUserAddresses.end}, [&](uintptr_t base, Region& region) {
        if (transfers.empty()) {
          claim_in_batches(space, base, region, region.unclaimed(), services_.backing.slots(),
                           transfers);
          from = base + kRegionBytes;
        }
      });
    }
    bool fitted = true;
    for (const Transfer& transfer : transfers) {
      fitted &= installer.install(transfer, fitted ? kLetGoPatience : 0s);
      PageInstaller::wake(transfer);
    }
    if (transfers.empty() || !fitted) {
      return fitted;
    }
  }
}

Status Pager::bring_all_home() {
  PageInstaller installer(services_);
  Instant progress_at = monotonic_now();
  // Forks and moves meanwhile can put pages behind our back, so it may take more than one round.
  for (uint64_t out = bytes_out(), least = out; out > 0;) {
    services_.room.give_up_reserve();  // It is there to be used now.
    const int64_t free = services_.room.measure().free;
    const auto fits = [&](const auto& space) { return bring_home(space, installer); };
    if (static_cast<int64_t>(out) > free || !std::ranges::all_of(services_.spaces.all(), fits)) {
      return failure("{} is paged out, and only {} is free under the limit; raise the limit first",
                     format_size(bytes_out()),
                     format_size(std::max<int64_t>(services_.room.measure().free, 0)));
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
  const auto paused = evictor_->pause(kLetGoPatience);
  if (!paused) {
    return failure("its pages are waiting for room on a donor or on disk");
  }
  services_.room.set_limit(services_.cgroup.limit().value_or(Room::kUnlimited));
  if (const Status home = bring_all_home(); !home) {
    services_.room.set_starved(false);
    return home;
  }
  evictor_->retire();
  warden_.reset();
  for (const AddressSpaces::Pointer& space : services_.spaces.all()) {
    if (const auto foothold = space->foothold()) {
      (void)foothold->helper->unmap(space->warning_page());
      foothold->helper->dismiss(0);
    }
  }
  return {};
}

}  // namespace spillway::pager
