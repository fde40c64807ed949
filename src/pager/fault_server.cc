#include "pager/fault_server.h"

#include "os/threads.h"
#include "pager/policy/fault_plan.h"

namespace spillway::pager {
namespace {

constexpr size_t kFaultThreads = 10;
constexpr size_t kReadAheadThreads = 3;
// After this the faulting thread is sent round again, so that a server is never stuck for long and
// some thread is always there to read events.
constexpr Duration kPatienceForRoom = 2ms;
constexpr Duration kEndlessHorizon = 1h;

Outlook outlook_of(const Services& services) {
  return {.horizon = services.room.plentiful() ? kEndlessHorizon : services.eviction_horizon.load(),
          .largest_window = std::clamp<size_t>(services.room.limit() / kPageSize / 128, 64, 2048),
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

FaultServer::FaultServer(Services& services)
    : services_(services), read_ahead_(services, kReadAheadThreads) {
  while (threads_.size() < kFaultThreads) {
    threads_.push_back(start_thread("fault", [this] { work(); }));
  }
}

FaultServer::~FaultServer() {
  services_.spaces.close();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void FaultServer::work() {
  PageInstaller installer(services_);
  while (const AddressSpaces::Pointer space = services_.spaces.wait_for_message()) {
    serve_next(space, installer);
  }
}

void FaultServer::serve_next(const AddressSpaces::Pointer& space, PageInstaller& installer) {
  FaultPlan plan;
  {
    const std::lock_guard lock(*space);
    const auto fault = space->next_fault();
    if (!fault) {
      return;
    }
    const Outlook outlook = outlook_of(services_);
    plan = plan_for_fault(space, *fault, outlook, services_.backing.slots());
    if (space->map().find(fault->page)->out.has(index_in_region(fault->page))) {
      note_waiter(*space, *fault, outlook.now);
    } else {
      ++services_.tally.first_touch_faults;
    }
  }
  read_ahead_.submit(std::move(plan.ahead));
  if (plan.demand) {
    installer.install(*plan.demand, kPatienceForRoom);
    PageInstaller::wake(*plan.demand);
  }
}

}  // namespace spillway::pager
