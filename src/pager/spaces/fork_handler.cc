#include "pager/spaces/fork_handler.h"

#include <poll.h>

#include <algorithm>

namespace spillway::pager {

void ForkHandler::receive(Fd child_faults, std::deque<Child>& children) {
  process_.handles().keep_alive->add(child_faults);
  children.emplace_back(std::move(child_faults));
}

void ForkHandler::release(std::deque<Child>& children) {
  const UffdHandles& own = process_.handles();
  std::vector<Child*> waiting;
  for (Child& child : children) {
    mark_the_rest(*child.map, child.faults);
    waiting.push_back(&child);
  }
  while (!waiting.empty()) {
    Userfaultfd fork_barrier(pass_barrier(waiting));
    own.keep_alive->add(fork_barrier.fd());
    Child* child = owner_of(fork_barrier, waiting);
    std::erase(waiting, child);
    sink_({std::move(child->faults), std::move(fork_barrier), own.name_page, own.keep_alive},
          *std::move(child->map));
  }
}

// Gives nothing if the forking threads have been killed, or the program has unmapped the barrier's
// page.
Fd ForkHandler::pass_barrier(std::span<Child* const> waiting) {
  const UffdHandles& own = process_.handles();
  const auto lives = [&](const Child* child) {
    return child->faults.state_of(own.tag_page()) != Userfaultfd::State::kGone;
  };
  for (pollfd event{own.fork_barrier.fd().get(), POLLIN};
       process_.fork_is_under_way() && std::ranges::any_of(waiting, lives);) {
    auto message = ::poll(&event, 1, 1) > 0 ? own.fork_barrier.read() : std::nullopt;
    if (auto* fork = message ? std::get_if<Userfaultfd::Forked>(&*message) : nullptr) {
      return std::move(fork->child);
    }
  }
  return {};
}

// Forks reach the barrier in any order. Of their children, only the one that has just passed it can
// see what its barrier registers, or can have begun a change, or have gone.
ForkHandler::Child* ForkHandler::owner_of(const Userfaultfd& fork_barrier,
                                          std::span<Child* const> waiting) const {
  using State = Userfaultfd::State;
  const Range tag = process_.handles().tag_page();
  Child* owner = waiting.front();
  if (waiting.size() > 1) {
    (void)fork_barrier.register_missing_only(tag);
    for (Child* child : waiting) {
      const State state = child->faults.state_of(tag);
      owner = state == State::kUnregistered ? owner : child;
      if (state == State::kRegistered || state == State::kChanging) {
        break;
      }
    }
  }
  (void)fork_barrier.unregister_range(tag);  // Also one that it has inherited.
  return owner;
}

}  // namespace spillway::pager
