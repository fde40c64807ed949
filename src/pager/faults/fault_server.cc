#include "pager/faults/fault_server.h"

#include <spdlog/spdlog.h>

#include "base/knob.h"
#include "os/threads.h"
#include "pager/faults/pointer_plan.h"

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

FetchPolicy::Outlook outlook_of(const Services& services, Duration round_trip) {
  return {
      .exchange = services.room.plentiful() && KNOB("PLENTY", 1)
                      ? std::numeric_limits<Payoff>::infinity()
                      : services.eviction_payoff.load(),
      .round_trip = round_trip,
      .largest_window = std::clamp<size_t>(services.room.limit() / kPageSize / 128, kMaxBatchPages,
                                           size_t(KNOB("WINDOW", kLargestWindow)))};
}

}  // namespace

// One of the threads.
class FaultServer::Server {
 public:
  explicit Server(FaultServer& owner)
      : services_(owner.services_),
        read_ahead_(owner.read_ahead_),
        shadows_(owner.shadows_),
        round_trip_(owner.round_trip_),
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
        const bool random = serve(*fault);
        if (KNOB("SHADOW", 1) == 2 || (random && KNOB("SHADOW", 1) == 1)) {
          shadow(fault->thread);
        }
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
      serve(*fault);
    }
    return fault && fault->thread == thread;
  }

  // Likewise. Bringing in a page that is out is right whether or not anybody is waiting for it.
  bool serve_hinted(pid_t thread) {
    const uintptr_t address = shadow_->hint()->address;
    const Fault fault{round_down(address, kPageSize), thread,
                      static_cast<uint16_t>(address % kPageSize)};
    const size_t index = index_in_region(fault.page);
    bool out = false;
    bool arriving = false;
    bool resident = false;
    if (const std::shared_lock layout(space_->layout_lock());
        Region* region = space_->map().find(fault.page)) {
      const std::lock_guard lock(*region);
      out = region->out().has(index);
      arriving = region->arriving().has(index);
      resident = region->resident().has(index);
    }
    if (!out) {
      return !resident && serve_next(thread);
    }
    if (!arriving) {
      space_->inbox().forestall(fault);
    }
    serve(fault, &*shadow_->hint());
    space_->inbox().withdraw(fault);
    // Another thread claimed the page just before us, and may have woken this one without it. Its
    // next fault could have been dropped meanwhile.
    if (!arriving && !demand_) {
      space_->faults().wake(Range::of_pages(fault.page, 1));
    }
    return true;
  }

  // Returns whether the fault was a random one.
  bool serve(const Fault& fault, const FaultSample* sample = nullptr) {
    std::optional<FaultPlan> plan = make_plan(fault);
    if (!plan) {
      return false;
    }
    ahead_ = std::move(plan->ahead);
    demand_ = std::move(plan->demand);
    if (!demand_ && (demand_ = read_ahead_.withdraw(*space_, fault.page))) {
      demand_->demand = fault;
    }
    if (plan->random) {
      ++space_->lone_faults;
      fetch_along_pointers(fault, sample);
    }
    if (demand_ && !demand_->zeros() && services_.room.has(demand_->pages.size())) {
      const Instant began = monotonic_now();
      installer_.install(*demand_, kWaitForRoom, [this] { do_chores(); });
      if (plan->random) {
        note_round_trip(monotonic_now() - began);
      }
      read_ahead_.submit(std::exchange(ahead_, {}));  // If no request was sent.
    } else {
      do_chores();
      if (demand_) {
        installer_.install(*demand_, kWaitForRoom);
      }
    }
    return plan->random;
  }

  // It falls quickly and rises slowly: a queue of our own making is no reason to fetch more.
  void note_round_trip(Duration took) {
    const Duration before = round_trip_;
    round_trip_ =
        took < before ? (before + took) / 2 : before + std::min(took - before, before + 1ms) / 64;
    if (shadow_ == nullptr) {
      shadows_.note_lone_fetch(took);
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

  std::optional<FaultPlan> make_plan(const Fault& fault) {
    const auto outlook =
        services_.demand_only ? std::nullopt : std::optional(outlook_of(services_, round_trip_));
    auto plan = plan_for_fault(space_, fault, outlook, services_.backing.slots());
    if (plan) {
      services_.tally.first_touch_faults += plan->paged_out ? 0 : 1;
      services_.trace.note(plan->paged_out ? Trace::Kind::kFault : Trace::Kind::kFirstTouch,
                           space_->short_name(), Range::of_pages(fault.page, 1), fault.thread);
    }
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
  std::atomic<Duration>& round_trip_;
  PageInstaller installer_;

  AddressSpaces::Pointer space_;
  Shadow* shadow_ = nullptr;
  std::optional<Transfer> demand_;  // Until its thread has been woken.
  std::vector<Transfer> ahead_;     // Until it has been submitted.
};

FaultServer::FaultServer(Services& services)
    : services_(services),
      read_ahead_(services, std::clamp<size_t>(usable_cpus() / 2, 1,
                                               size_t(KNOB("RA", kMostReadAheadThreads)))),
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
