#include "pager/spaces/fork_handler.h"

#include <poll.h>

#include <thread>

#include "pager/spaces/changes.h"

namespace spillway::pager {
namespace {

constexpr Duration kBarrierClearPatience = 1ms;

}  // namespace

ForkHandler::Child ForkHandler::receive_child(Fd child_faults) {
  process_.handles().keep_alive->add(child_faults);
  Child child{Userfaultfd(std::move(child_faults))};
  wait_at_barrier();
  // The child is about to share the slots of those pages, and the parent may exit at once.
  evictions_.finish();
  evictions_.wait_until_all_read();
  return child;
}

void ForkHandler::release_child(Child& child) {
  if (!child.fork_barrier) {
    // If nobody is left to ask, the forking thread has been killed and its child will never run.
    if (const auto thread = map_.has_slots(kUserAddresses) ? process_.any_thread() : std::nullopt) {
      const auto known = process_.injected();
      child.gate.emplace(ChildGate::close(child.faults, process_.processes_sharing(*thread),
                                          known ? known->helper->id() : 0));
    }
    child.fork_barrier.emplace(pass_barrier());
    process_.handles().keep_alive->add(child.fork_barrier->fd());
  }
}

void ForkHandler::add_child(Child child, PageMap map) {
  forget_unregistered_in(map, kUserAddresses, child.faults);
  release_child(child);
  UffdHandles handles{std::move(child.faults), *std::move(child.fork_barrier), process_.name_page(),
                      process_.handles().keep_alive};
  sink_(std::move(handles), std::move(map), std::move(child.gate));
}

// False only if the forking thread has been killed, or the program has unmapped the barrier's page.
bool ForkHandler::wait_at_barrier() const {
  pollfd event{process_.handles().fork_barrier.fd().get(), POLLIN};
  while (process_.fork_is_under_way() && !process_.gone()) {
    if (::poll(&event, 1, 1) > 0) {
      return true;
    }
  }
  return false;
}

Fd ForkHandler::pass_barrier() {
  auto message = wait_at_barrier() ? process_.handles().fork_barrier.read() : std::nullopt;
  auto* fork = message ? std::get_if<Forked>(&*message) : nullptr;
  return fork != nullptr ? std::move(fork->child) : Fd();
}

void ForkHandler::wait_until_barrier_clears() const {
  for (const Instant until = monotonic_now() + kBarrierClearPatience;
       process_.fork_is_under_way() && monotonic_now() < until;) {
    std::this_thread::yield();
  }
}

}  // namespace spillway::pager
