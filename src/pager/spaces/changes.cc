#include "pager/spaces/changes.h"

#include <algorithm>
#include <set>
#include <thread>
#include <utility>

#include "container/memory/spinning_threads.h"

namespace spillway::pager {

namespace {

// For a wait that is nearly always a matter of microseconds.
void back_off(int tries) {
  constexpr int kEagerTries = 300;
  if (tries < kEagerTries) {
    std::this_thread::yield();
  } else {
    std::this_thread::sleep_for(50us);
  }
}

}  // namespace

bool is_change(const Message& message) {
  return !std::holds_alternative<Userfaultfd::Fault>(message) &&
         !std::holds_alternative<Forked>(message);
}

Change change_in(const Message& event) {
  if (const auto* move = std::get_if<Remapped>(&event)) {
    return *move;
  }
  const auto* removal = std::get_if<Removed>(&event);
  return removal != nullptr ? Change(*removal) : Change(std::get<Unmapped>(event));
}

Range range_of(const Change& change) {
  const auto* removal = std::get_if<Removed>(&change);
  return removal != nullptr ? removal->range : std::get<Unmapped>(change).range;
}

LayoutRace::Layout layout_of(const Userfaultfd& faults) {
  return [&faults](uintptr_t page) {
    return faults.state_of(Range::of_pages(page, 1)) == Userfaultfd::State::kRegistered;
  };
}

std::vector<Range> without(std::vector<Range> ranges, Range hole) {
  for (const Range range : std::exchange(ranges, {})) {
    ranges.push_back({range.start, std::min(range.end, hole.start)});
    ranges.push_back({std::max(range.start, hole.end), range.end});
  }
  std::erase_if(ranges, [](Range range) { return range.empty(); });
  return ranges;
}

std::vector<Range> vacancies_in(PageMap& map, Range within, size_t most_steps,
                                const MemoryView& view, const Userfaultfd& any) {
  constexpr Mapping kEnd{{kUserAddresses.end, kUserAddresses.end}};
  std::vector<Range> vacancies;
  for (auto page = map.next_page_out(within.start);
       page && within.contains(*page) && most_steps-- > 0;) {
    const Range next = view.mapping_from(*page).value_or(kEnd).range;
    const Range stretch{*page, next.contains(*page) ? next.end : next.start};
    // A process that has gone seems to have no mappings, but then nothing is unregistered either.
    if (any.state_of(Range::of_pages(*page, 1)) == Userfaultfd::State::kUnregistered) {
      vacancies.push_back(stretch);
    }
    page = map.next_page_out(stretch.end);
  }
  return vacancies;
}

void forget_unregistered_in(PageMap& map, Range within, const Userfaultfd& faults) {
  const auto mapped = [&](Range range) {
    return faults.state_of(range) != Userfaultfd::State::kUnregistered;
  };
  std::vector<Range> absent;
  map.for_each(within, [&](uintptr_t base, const Region& region) {
    if (!region.out().empty() && !mapped(region_range(base))) {
      region.out().for_each([&](size_t page) {
        if (const Range one = Range::of_pages(base + page * kPageSize, 1); !mapped(one)) {
          absent.push_back(one);
        }
      });
    }
  });
  // An mremap that begins during a question also makes the page seem absent. Its event stays unread
  // while we are here, so asking again tells the two apart.
  std::erase_if(absent, mapped);
  for (const Range range : absent) {
    map.forget(range);
  }
}

void read_until_settled(const ProcessHandle& process,
                        const std::function<void(const FaultTaker&)>& read_some) {
  std::set<uintptr_t> faulted;  // A thread that is being stopped can repeat one without end.
  SpinningThreads spinning(process.pid());
  for (int tries = 0; process.layout_is_changing(); ++tries) {
    if (process.uffd().has_message()) {
      read_some([&](const Userfaultfd::Fault& fault) {
        spinning.note_fault(fault.thread);
        faulted.insert(fault.page);
      });
    } else {
      back_off(tries);
    }
  }
  for (const uintptr_t page : faulted) {
    process.uffd().wake(Range::of_pages(page, 1));
  }
}

}  // namespace spillway::pager
