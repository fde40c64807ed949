// How an address space settles events whose order it cannot trust. The process is held, all that is
// under way is gathered, and a LayoutRace works out what that did to the process and to each child.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "pager/spaces/address_space.h"
#include "pager/spaces/changes.h"
#include "pager/spaces/race.h"

namespace spillway::pager {
namespace {

using Fault = Userfaultfd::Fault;

constexpr Duration kLingerStep = 200us;
constexpr Duration kTimeToServe = 400us;

}  // namespace

// With all threads stopped, no event that follows can be about anything that the calls now under
// way have put in place.
void AddressSpace::settle_race(std::optional<Message> first, std::vector<Range> vacancies) {
  const Tracer::Hold hold = hold_still();
  finish_departure();
  const auto memory = view();
  const auto first_change =
      first && is_change(*first) ? std::optional(change_in(*first)) : std::nullopt;
  Race race(hold, memory.get(), first_change, std::move(vacancies));
  std::vector<Child> children;
  if (first && !first_change) {
    gather(*std::move(first), race, children);
  }
  do {
    read_until_settled([&](const FaultTaker& take_fault) {
      if (auto message = faults().read(); message && std::holds_alternative<Fault>(*message)) {
        take_fault(std::get<Fault>(*message));
      } else if (message) {
        gather(*std::move(message), race, children);
      }
    });
    race.look(map_, faults());
  } while (layout_is_changing());
  const bool forked = !children.empty();
  apply_race(race, std::move(children));
  if (forked) {
    wait_for_echo();
  }
  // A thread that starts another race the moment it is let go would leave no time to serve faults.
  hold.linger(races_in_a_row_++ * kLingerStep + (inbox_.empty() ? 0us : kTimeToServe));
  last_race_ = monotonic_now();
}

void AddressSpace::gather(Message event, Race& race, std::vector<Child>& children) {
  auto* fork = std::get_if<Forked>(&event);
  if (fork == nullptr) {
    race.add(change_in(event));
    return;
  }
  if (!children.empty()) {
    release_child(children.back());  // The doorbell cannot tell two forks apart.
  }
  children.push_back(receive_child(std::move(fork->child)));
}

void AddressSpace::apply_race(Race& race, std::vector<Child> children) {
  for (const Range gone : race.prelude(map_)) {
    map_.forget(gone);
    trace(Unmapped{gone});
  }
  const std::vector<Change> changes = race.confirmed(map_);
  const auto unknown = race.pages_out_of_order(map_, false);
  const auto unknown_to_children = children.empty() ? unknown : race.pages_out_of_order(map_, true);
  const LayoutRace outcome(race.opener(), changes, layout_of(faults()));
  for (Child& child : children) {
    PageMap map = map_.copy(kUserAddresses, 0);
    // One that has been released may have changed its layout since.
    outcome.apply_for_child(map, child.doorbell ? LayoutRace::Layout() : layout_of(child.faults));
    map.lose(unknown_to_children);
    add_child(std::move(child), std::move(map));
  }
  outcome.apply_to(map_);
  map_.lose(unknown);
  if (const auto opener = race.opener()) {
    trace(*opener);
  }
  for (const Change& change : changes) {
    trace(change);
  }
}

// The change may have come before a fork that is under way, or after it.
void AddressSpace::apply_in_doubt(Message event) {
  finish_departure();
  Doubt doubt{.pages = pages_at_stake(change_in(event))};
  if (doubt.pages.empty() || !any_thread()) {
    apply(std::move(event), false);
    return;
  }
  if (const auto* move = std::get_if<Remapped>(&event)) {
    doubt.source = move->from.start;
  }
  spdlog::debug("{} pages of process {} are in doubt", doubt.pages.size(), process());
  const Tracer::Hold hold = hold_still();
  doubt_ = std::move(doubt);
  apply(std::move(event), false);
  settle_race(std::nullopt);
  doubt_ = {};
}

// Where the cold pages are that the change concerns, before it and after.
std::vector<uintptr_t> AddressSpace::pages_at_stake(const Change& change) {
  const auto* move = std::get_if<Remapped>(&change);
  if (move == nullptr) {
    return map_.pages_out(range_of(change));
  }
  std::vector<uintptr_t> pages = map_.pages_out(with_growth(move->destination()));
  for (const uintptr_t page : map_.pages_out(move->from)) {
    pages.insert(pages.end(), {page, page - move->from.start + move->to});
  }
  return pages;
}

}  // namespace spillway::pager
