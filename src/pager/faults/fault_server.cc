#include "pager/faults/fault_server.h"

#include <spdlog/spdlog.h>

#include "os/threads.h"
#include "pager/faults/pointer_plan.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

constexpr size_t kMostPinnedHandlers = 12;
constexpr size_t kFaultThreads = kMostPinnedHandlers + 4;
constexpr size_t kMostReadAheadThreads = 6;
constexpr size_t kLargestWindow = 512;
// After this the faulting thread is woken and faults again, so that a server is never stuck for
// long and some thread is always there to read events.
constexpr Duration kWaitForRoom = 2ms;
// A pinned handler that learns of faults from a perf ring must still read those of other threads.
constexpr Duration kReadEvery = 150us;
constexpr Duration kQuickestRoundTrip = 15us;  // A quicker fetch came from an evictor's buffer.
constexpr int kMostTurnsInVain = 8;

FetchPolicy::Conditions conditions_of(const MemoryBudget& budget, const EvictionFeedback& feedback,
                                      Duration round_trip) {
  return {
      .return_rate = budget.plentiful() ? 0 : feedback.return_rate.load(),
      .round_trip = round_trip,
      .largest_window =
          std::clamp<size_t>(budget.limit() / kPageSize / 128, kMaxBatchPages, kLargestWindow),
      .pages_out = feedback.bytes_out / kPageSize,
      .faults_per_evicted_page = budget.plentiful() ? 0 : feedback.faults_per_evicted_page.load()};
}

}  // namespace

// One of the threads.
class FaultServer::Server {
 public:
  explicit Server(FaultServer& owner)
      : spaces_(owner.spaces_),
        path_(owner.path_),
        feedback_(owner.feedback_),
        cpu_cap_(owner.cpu_cap_),
        demand_only_(owner.demand_only_),
        read_ahead_(owner.read_ahead_),
        pinned_handlers_(owner.pinned_handlers_),
        round_trip_(owner.round_trip_),
        installer_(owner.path_) {}

  void run() {
    run_promptly(0);
    while (auto call = spaces_.wait_for_call()) {
      space_ = std::move(call->space);
      FaultQueue& fault_queue = space_->fault_queue();
      if (!call->wakeup) {
        fault_queue.expect_server();
        space_->reader().read_all();
      }
      if (const auto fault = fault_queue.take_after_wakeup()) {
        spaces_.wake_servers_for(space_);
        cpu_cap_.wait([&] { return holds_up_the_pager(*fault); });
        if (serve(*fault) && !cpu_cap_.binding()) {
          serve_pinned(fault->thread);
        }
        wake();
      }
      space_.reset();
    }
  }

 private:
  // A ptrace stop, the attaching of a new child, or an eviction may be waiting for this fault.
  bool holds_up_the_pager(const Fault& fault) const {
    const auto injected = space_->process().injected();
    return !injected || fault.thread == injected->helper->inner_id() ||
           space_->process().is_being_stopped();
  }

  // Serves this thread's faults as its PinnedHandler for as long as that pays, which is usually not
  // at all.
  void serve_pinned(pid_t thread) {
    pinned_ = pinned_handlers_.consider(space_, thread);
    if (pinned_ == nullptr) {
      return;
    }
    for (int in_vain = 0;
         in_vain < kMostTurnsInVain && !cpu_cap_.exceeded() &&
         pinned_->wait_for_fault(pinned_handlers_.wait_mode(), [this] { wake(); });) {
      in_vain = (pinned_->hint() ? serve_hinted(thread) : serve_next(thread)) ? 0 : in_vain + 1;
    }
    wake();
    pinned_handlers_.end(*std::exchange(pinned_, nullptr));
  }

  // Returns whether it served a fault of that thread's.
  bool serve_next(pid_t thread) {
    pinned_->leave_idle_class();  // Reading can mean waiting for others, and others waiting for us.
    const auto fault =
        space_->reader().next_fault(thread, [this] { return pinned_->has_newer_hint(); });
    if (fault) {
      serve(*fault);
    }
    return fault && fault->thread == thread;
  }

  // The same for a fault that the perf ring has reported. Bringing in a page that is out is right
  // whether or not anybody is waiting for it.
  bool serve_hinted(pid_t thread) {
    const uintptr_t address = pinned_->hint()->address;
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
      space_->fault_queue().suppress(fault);
    }
    serve(fault, &*pinned_->hint());
    space_->fault_queue().withdraw(fault);
    // Another thread claimed the page just before us, and may have woken this one without it. Its
    // next fault could have been dropped meanwhile.
    if (!arriving && !demand_) {
      space_->process().uffd().wake(Range::of_pages(fault.page, 1));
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
      ++space_->random_faults;
      fetch_along_pointers(fault, sample);
    }
    if (demand_ && !demand_->zeros() && path_.budget.has(demand_->pages.size())) {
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

  // It falls quickly and rises slowly: a busy host is no reason to fetch more, as a slow network
  // is.
  void note_round_trip(Duration took) {
    if (const Duration before = round_trip_; took > kQuickestRoundTrip) {
      round_trip_ = took < before ? (before + took) / 2
                                  : before + std::min(took - before, before + 1ms) / 256;
    }
    if (pinned_ == nullptr) {
      pinned_handlers_.note_random_fetch(took);
    }
  }

  void fetch_along_pointers(const Fault& fault, const FaultSample* hint) {
    Slots& slots = path_.backing.slots();
    std::vector<Transfer> transfers;
    if (hint != nullptr) {
      transfers = plan_for_pointers(space_, pinned_->walks(), *hint, slots);
    } else {
      pinned_handlers_.use_sampler(*space_, fault.thread, [&](FaultSampler& sampler) {
        const auto sample = sampler.ring.latest();
        if (sample && round_down(sample->address, kPageSize) == fault.page) {
          transfers = plan_for_pointers(space_, sampler.walks, *sample, slots);
        }
      });
    }
    if (!transfers.empty()) {
      if (pinned_ != nullptr) {
        pinned_->leave_idle_class();
      }
      installer_.install_together(transfers);
      for (const Transfer& transfer : transfers) {
        PageInstaller::wake(transfer);
        path_.counters.along_pointers += transfer.pages.size();
      }
    }
  }

  std::optional<FaultPlan> make_plan(const Fault& fault) {
    const auto conditions =
        demand_only_ ? std::nullopt
                     : std::optional(conditions_of(path_.budget, feedback_, round_trip_));
    auto plan = plan_for_fault(space_, fault, conditions, path_.backing.slots(), path_.shared);
    if (plan) {
      path_.counters.first_touch_faults += plan->paged_out ? 0 : 1;
      path_.trace.note(plan->paged_out ? Trace::Kind::kFault : Trace::Kind::kFirstTouch,
                       space_->process().short_name(), Range::of_pages(fault.page, 1),
                       fault.thread);
    }
    return plan;
  }

  // All that can wait until the request is on the wire.
  void do_chores() {
    if (pinned_ != nullptr) {
      pinned_->leave_idle_class();
    }
    read_ahead_.submit(std::exchange(ahead_, {}));
    spaces_.wake_servers_for(space_);  // A pinned handler would have taken its own by now.
    if (pinned_ != nullptr && pinned_->hint() &&
        monotonic_now() - space_->reader().emptied_at() > kReadEvery) {
      space_->reader().read_all_if_convenient();
    }
  }

  void wake() {
    spaces_.wake_servers_for(space_);
    if (const auto served = std::exchange(demand_, std::nullopt)) {
      PageInstaller::wake(*served);
    }
  }

  SpaceRegistry& spaces_;
  const PageInPath path_;
  const EvictionFeedback& feedback_;
  CpuCap& cpu_cap_;
  const bool demand_only_;
  ReadAhead& read_ahead_;
  PinnedHandlers& pinned_handlers_;
  std::atomic<Duration>& round_trip_;
  PageInstaller installer_;

  SpaceRegistry::Pointer space_;
  PinnedHandler* pinned_ = nullptr;
  std::optional<Transfer> demand_;  // Until its thread has been woken.
  std::vector<Transfer> ahead_;     // Until it has been submitted.
};

FaultServer::FaultServer(SpaceRegistry& spaces, const PageInPath& path,
                         const EvictionFeedback& feedback, CpuCap& cpu_cap, bool demand_only)
    : spaces_(spaces),
      path_(path),
      feedback_(feedback),
      cpu_cap_(cpu_cap),
      demand_only_(demand_only),
      read_ahead_(path, std::clamp<size_t>(usable_cpus() / 2, 1, kMostReadAheadThreads)),
      pinned_handlers_(spaces, kMostPinnedHandlers) {
  while (threads_.size() < kFaultThreads) {
    threads_.push_back(start_thread("fault", [this] { Server(*this).run(); }));
  }
}

FaultServer::~FaultServer() {
  spaces_.close();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

}  // namespace spillway::pager
