// How an address space sees a fork through. The fork's event brings the child's userfaultfd, and
// the forking thread then waits at the doorbell while the child's map is made. Answering the
// doorbell lets both sides run.

#include <poll.h>

#include <thread>

#include "pager/spaces/address_space.h"
#include "pager/spaces/changes.h"

namespace spillway::pager {
namespace {

constexpr Duration kEchoPatience = 1ms;

}  // namespace

bool AddressSpace::fork_is_under_way() const {
  return ties_.doorbell.state_of(ties_.doorbell_page()) == Userfaultfd::State::kChanging;
}

// Returns with the forking thread waiting at the doorbell, ahead of any other.
AddressSpace::Child AddressSpace::receive_child(Fd child_faults) {
  ties_.anchor->hold(child_faults);
  Child child{Userfaultfd(std::move(child_faults))};
  wait_for_doorbell();
  // The child is about to share the slots of those pages, and the parent may exit at once.
  finish_departure();
  while (unread_evictions > 0) {
    std::this_thread::sleep_for(50us);
  }
  return child;
}

void AddressSpace::release_child(Child& child) {
  if (!child.doorbell) {
    // If nobody is left to ask, the forking thread has been killed and its child will never run.
    if (const auto thread = map_.has_slots(kUserAddresses) ? any_thread() : std::nullopt) {
      const auto known = foothold();
      child.gate.emplace(BirthGate::close(child.faults, family_.processes_sharing(*thread),
                                          known ? known->helper->id() : 0));
    }
    child.doorbell.emplace(answer_doorbell());
    ties_.anchor->hold(child.doorbell->fd());
  }
}

void AddressSpace::add_child(Child child, PageMap map) {
  if (!doubt_.source || child.doorbell || layout_of(child.faults)(*doubt_.source)) {
    map.lose(doubt_.pages);
  }
  forget_unregistered_in(map, kUserAddresses, child.faults);
  release_child(child);
  Ties ties{std::move(child.faults), *std::move(child.doorbell), name_page(), ties_.anchor};
  family_.add_child(std::make_shared<AddressSpace>(family_, std::move(ties), std::move(map)),
                    std::move(child.gate));
}

// The bell stays silent only if the fork has been killed, or the program has unmapped its page.
bool AddressSpace::wait_for_doorbell() const {
  pollfd ring{ties_.doorbell.fd().get(), POLLIN};
  while (fork_is_under_way() && !gone()) {
    if (::poll(&ring, 1, 1) > 0) {
      return true;
    }
  }
  return false;
}

Fd AddressSpace::answer_doorbell() {
  auto message = wait_for_doorbell() ? ties_.doorbell.read() : std::nullopt;
  auto* fork = message ? std::get_if<Forked>(&*message) : nullptr;
  return fork != nullptr ? std::move(fork->child) : Fd();
}

// Until the last fork has noticed its answer, the bell seems to ring for another.
void AddressSpace::wait_for_echo() const {
  for (const Instant until = monotonic_now() + kEchoPatience;
       fork_is_under_way() && monotonic_now() < until;) {
    std::this_thread::yield();
  }
}

}  // namespace spillway::pager
