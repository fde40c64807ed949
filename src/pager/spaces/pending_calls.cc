#include "pager/spaces/pending_calls.h"

#include <algorithm>

namespace spillway::pager {
namespace {

// Enough for a process of one thread, whose events can surprise us only if they come from outside.
constexpr size_t kMappingsAtAGlance = 16;

bool any_covers(std::span<const Range> ranges, Range range) {
  return std::ranges::any_of(ranges, [&](Range each) { return each.covers(range); });
}

}  // namespace

bool PendingCalls::explains(const Message& event) const {
  const auto* move = std::get_if<Remapped>(&event);
  const auto* removal = std::get_if<Removed>(&event);
  const auto* unmapping = std::get_if<Unmapped>(&event);
  return (move != nullptr && any_covers(moved, move->from)) ||
         (removal != nullptr && any_covers(discarded, removal->range)) ||
         (unmapping != nullptr && any_covers(vacated, unmapping->range));
}

PendingCalls CallInspector::snapshot() {
  PendingCalls pending;
  const bool at_stake = !evictions_.empty() || map_.has_slots(kUserAddresses);
  const auto thread = at_stake ? process_.any_thread() : std::nullopt;
  const auto memory = thread ? process_.view() : nullptr;
  if (!memory) {
    return pending;
  }
  const auto [calls, threads, complete] = ask_threads(*thread, *memory);
  pending.events = std::ranges::count_if(calls, &LayoutCall::awaits_reading);
  for (const LayoutCall& call : calls) {
    pending.is_race |= !call.may_move.empty() && layout_.order_matters(call.may_move);
    if (!call.moves_only_part && layout_.has_pages_out(call.may_move)) {
      pending.moved.push_back(call.may_move);
    }
    pending.discarded.push_back(call.discards);
    // The fork barrier answers for any userfaultfd, and need not wait for the event to be read.
    pending.is_race |= layout_.has_pages_out(call.unmaps) &&
                       !survivors_in(call.unmaps, *memory, process_.handles().fork_barrier).empty();
    pending.vacated.push_back(call.unmaps);
  }
  if (pending.events > 0 || pending.is_race) {
    // An event may be queued whose thread we have missed. But if it has taken evicted pages away,
    // that shows until we read it.
    evictions_.finish_unmapped(process_);
    const size_t steps = threads > 1 ? SIZE_MAX : kMappingsAtAGlance;
    pending.unmapped = evicted_part_of(
        vacancies_in(map_, kUserAddresses, steps, *memory, process_.handles().fork_barrier),
        pending.moved);
    pending.is_race = pending.is_race ||
                      !evicted_part_of(pending.unmapped, pending.vacated).empty() ||
                      (threads > 1 && !pending.unmapped.empty() && may_be_moving(*thread, *memory));
  }
  return pending;
}

std::vector<Range> CallInspector::evicted_part_of(std::vector<Range> ranges,
                                                  std::span<const Range> except) {
  for (const Range range : except) {
    ranges = without(std::move(ranges), range);
  }
  std::erase_if(ranges, [&](Range range) { return !map_.has_pages_out(range); });
  return ranges;
}

// If so, an unmapping may have failed, and its pages be gone only because they are being moved.
bool CallInspector::may_be_moving(pid_t any, const MemoryView& memory) {
  const LayoutCalls::Answers answers = ask_threads(any, memory);
  return !answers.complete ||
         !std::ranges::all_of(answers.calls, &Range::empty, &LayoutCall::may_move);
}

LayoutCalls::Answers CallInspector::ask_threads(pid_t any, const MemoryView& memory) {
  const auto known = process_.injected();
  return calls_.under_way(any, known ? known->helper->id() : 0, memory);
}

}  // namespace spillway::pager
