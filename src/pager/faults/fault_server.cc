#include "pager/faults/fault_server.h"

#include <spdlog/spdlog.h>

#include "os/threads.h"
#include "pager/policy/pointer_plan.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

constexpr size_t kMostShadows = 12;
constexpr size_t kFaultThreads = kMostShadows + 4;
constexpr size_t kMostReadAheadThreads = 6;
constexpr size_t kLargestWindow = 512;
// After this the faulting thread is sent round again, so that a server is never stuck for long and
// some thread is always there to read events.
constexpr Duration kWaitForRoom = 2ms;
// Shadows that go by hints must still look for the faults of other threads.
constexpr Duration kReadEvery = 150us;
constexpr int kMostTurnsInVain = 8;

Outlook outlook_of(const Services& services) {
  return {.exchange = services.room.plentiful() ? std::numeric_limits<Payoff>::infinity()
                                                : services.eviction_payoff.load(),
          .largest_window = std::clamp<size_t>(services.room.limit() / kPageSize / 128,
                                               kMaxBatchPages, kLargestWindow),
          .now = monotonic_now()};
}

// A thread that is sent round again is still on its first wait.
void note_waiter(AddressSpace& space, const Userfaultfd::Fault& fault, Instant now) {
  const auto earlier = std::ranges::find(space.waiters, fault.thread,
                                         [](const auto& waiter) { return waiter.fault.thread; });
  if (earlier == space.waiters.end()) {
    space.waiters.push_back({fault, now});
  } else if (earlier->fault.page != fault.page) {
    *earlier = {fault, now};
  }
}

}  // namespace

// One of the threads.
class FaultServer::Server {
 public:
  explicit Server(FaultServer& owner)
      : services_(owner.services_),
        read_ahead_(owner.read_ahead_),
        shadows_(owner.shadows_),
        installer_(owner.services_) {}

  void run() {
    while (auto call = services_.spaces.wait_for_call()) {
      space_ = std::move(call->space);
      if (!call->summons) {
        space_->read_all();
      }
      Inbox& inbox = space_->inbox();
      if (const auto fault =
              call->summons ? inbox.answer_summons() : inbox.take(Inbox::kAnyThread)) {
        services_.spaces.summon_to(space_);
        serve(*fault, std::unique_lock(*space_));
        shadow(fault->thread);
        wake();
      }
      space_.reset();
    }
  }

 private:
  // Stays with the thread for as long as that is worthwhile, which is usually not at all.
  void shadow(pid_t thread) {
    shadow_ = shadows_.consider(space_, thread);
    if (shadow_ == nullptr) {
      return;
    }
    for (int in_vain = 0; in_vain < kMostTurnsInVain &&
                          shadow_->step_aside(shadows_.manner(), [this] { wake(); });) {
      in_vain = (shadow_->hint() ? serve_hinted(thread) : serve_next(thread)) ? 0 : in_vain + 1;
    }
    wake();
    shadows_.end(*std::exchange(shadow_, nullptr));
  }

  // Returns whether it served a fault of that thread's.
  bool serve_next(pid_t thread) {
    shadow_->step_up();  // Reading can mean waiting for others, and others waiting for us.
    const auto fault = space_->next_fault(thread, [this] { return shadow_->has_newer_hint(); });
    if (fault) {
      serve(*fault, std::unique_lock(*space_));
    }
    return fault && fault->thread == thread;
  }

  // Likewise. Bringing in a page that is out is right whether or not anybody is waiting for it.
  bool serve_hinted(pid_t thread) {
    const uintptr_t address = shadow_->hint()->address;
    const Fault fault{round_down(address, kPageSize), thread,
                      static_cast<uint16_t>(address % kPageSize)};
    std::unique_lock lock(*space_);
    const Region* region = space_->map().find(fault.page);
    const size_t index = index_in_region(fault.page);
    if (region == nullptr || !region->out.has(index)) {
      const bool resolved = region != nullptr && region->resident.has(index);
      lock.unlock();
      return !resolved && serve_next(thread);
    }
    // Whoever is bringing the page will wake the thread, perhaps without it, and we shall not.
    // So a fault that is read meanwhile may be a new one, and must not be dropped.
    if (!region->arriving.has(index)) {
      space_->inbox().forestall(fault);
    }
    serve(fault, std::move(lock), &*shadow_->hint());
    space_->inbox().withdraw(fault);
    return true;
  }

  void serve(const Fault& fault, std::unique_lock<AddressSpace> lock,
             const FaultSample* sample = nullptr) {
    if (is_in_hand(fault)) {
      return;
    }
    FaultPlan plan = make_plan(fault);
    lock.unlock();
    ahead_ = std::move(plan.ahead);
    demand_ = std::move(plan.demand);
    if (plan.lone) {
      fetch_along_pointers(fault, sample);
    }
    if (demand_ && !demand_->zeros() && services_.room.has(demand_->pages.size())) {
      const Instant began = monotonic_now();
      installer_.install(*demand_, kWaitForRoom, [this] { do_chores(); });
      if (plan.lone && shadow_ == nullptr) {
        shadows_.note_lone_fetch(monotonic_now() - began);
      }
      read_ahead_.submit(std::exchange(ahead_, {}));  // If no request was sent.
    } else {
      do_chores();
      if (demand_) {
        installer_.install(*demand_, kWaitForRoom);
      }
    }
  }

  void fetch_along_pointers(const Fault& fault, const FaultSample* hint) {
    Slots& slots = services_.backing.slots();
    std::vector<Transfer> transfers;
    if (hint != nullptr) {
      transfers = plan_for_pointers(space_, shadow_->walks(), *hint, slots);
    } else {
      shadows_.use_trail(*space_, fault.thread, [&](Trail& trail) {
        const auto sample = trail.ring.latest();
        if (sample && round_down(sample->address, kPageSize) == fault.page) {
          transfers = plan_for_pointers(space_, trail.walks, *sample, slots);
        }
      });
    }
    if (!transfers.empty()) {
      if (shadow_ != nullptr) {
        shadow_->step_up();
      }
      installer_.install_together(transfers);
      for (const Transfer& transfer : transfers) {
        PageInstaller::wake(transfer);
        services_.tally.along_pointers += transfer.pages.size();
      }
    }
  }

  // A fault can be both hinted at and read.
  bool is_in_hand(const Fault& fault) {
    const Region* region = space_->map().find(fault.page);
    return region != nullptr && region->arriving.has(index_in_region(fault.page)) &&
           std::ranges::count(space_->waiters, fault, &AddressSpace::Waiter::fault) > 0;
  }

  FaultPlan make_plan(const Fault& fault) {
    const Outlook outlook = outlook_of(services_);
    Slots& slots = services_.backing.slots();
    FaultPlan plan = services_.demand_only ? plan_for_page_alone(space_, fault, outlook.now, slots)
                                           : plan_for_fault(space_, fault, outlook, slots);
    const bool paged_out = space_->map().find(fault.page)->out.has(index_in_region(fault.page));
    if (paged_out) {
      note_waiter(*space_, fault, outlook.now);
    } else {
      ++services_.tally.first_touch_faults;
    }
    services_.trace.note(paged_out ? Trace::Kind::kFault : Trace::Kind::kFirstTouch,
                         space_->short_name(), Range::of_pages(fault.page, 1), fault.thread);
    spdlog::trace("{} at {:#x} in thread {}: {} pages now, {} batches ahead",
                  paged_out ? "fault" : "first touch", fault.page, fault.thread,
                  plan.demand ? plan.demand->pages.size() : 0, plan.ahead.size());
    return plan;
  }

  // All that can wait until the request is on the wire.
  void do_chores() {
    if (shadow_ != nullptr) {
      shadow_->step_up();
    }
    read_ahead_.submit(std::exchange(ahead_, {}));
    services_.spaces.summon_to(space_);  // A fault that has a shadow would have been taken by now.
    if (shadow_ != nullptr && shadow_->hint() &&
        monotonic_now() - space_->emptied_at() > kReadEvery) {
      space_->read_all_if_convenient();
    }
  }

  void wake() {
    services_.spaces.summon_to(space_);
    if (const auto served = std::exchange(demand_, std::nullopt)) {
      PageInstaller::wake(*served);
    }
  }

  Services& services_;
  ReadAhead& read_ahead_;
  Shadows& shadows_;
  PageInstaller installer_;

  AddressSpaces::Pointer space_;
  Shadow* shadow_ = nullptr;
  std::optional<Transfer> demand_;  // Until its thread has been woken.
  std::vector<Transfer> ahead_;     // Until it has been submitted.
};

FaultServer::FaultServer(Services& services)
    : services_(services),
      read_ahead_(services, std::clamp<size_t>(usable_cpus() / 2, 1, kMostReadAheadThreads)),
      shadows_(services.spaces, kMostShadows) {
  while (threads_.size() < kFaultThreads) {
    threads_.push_back(start_thread("fault", [this] { Server(*this).run(); }));
  }
}

FaultServer::~FaultServer() {
  services_.spaces.close();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

}  // namespace spillway::pager
