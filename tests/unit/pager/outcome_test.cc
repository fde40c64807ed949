// Plays random calls on a model of the kernel, with a fork somewhere among them. It reports them in
// another order, and compares the page maps that are made from that with what really happened.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "pager/spaces/inheritance.h"

namespace spillway::pager {
namespace {

constexpr size_t kPlaces = 7;
constexpr size_t kPagesInAPlace = 3;

Range place(size_t number, size_t count = 1) {
  return Range::of_pages(kRegionBytes + (number * kPagesInAPlace - 8) * kPageSize,
                         count * kPagesInAPlace);
}

void for_each_page(Range range, const auto& visit) {
  for (uintptr_t page = range.start; page < range.end; page += kPageSize) {
    visit(page);
  }
}

// The pages of the registered mappings.
struct Memory : PageTable {
  struct Page {
    enum Entry : uint8_t { kNone, kMarker, kPresent } entry = kNone;
    Slot slot = kNoSlot;
    bool wiped_on_fork = false;
  };

  RangeSet where(const RangeSet& among, const std::function<bool(const Page&)>& test) const {
    RangeSet found;
    for (const auto& [address, page] : pages) {
      found.append(test(page) ? Range::of_pages(address, 1) : Range());
    }
    return found & among;
  }
  RangeSet with_markers(const RangeSet& among) override {
    return probed ? occupied(among)
                  : where(among, [](const Page& page) { return page.entry == Page::kMarker; });
  }
  RangeSet occupied(const RangeSet& among) override {
    const auto is_unmarked = [](const Page& page) {
      return page.entry == Page::kNone && page.slot != kNoSlot;
    };
    EXPECT_TRUE(!probed || where(among, is_unmarked).empty()) << "a probe would fill it";
    return where(among, [](const Page& page) { return page.entry != Page::kNone; });
  }
  bool is_registered(Range range) override {
    const auto first = pages.find(range.start);
    return first != pages.end() && where(range, [&](const Page& page) {
                                     return page.wiped_on_fork == first->second.wiped_on_fork;
                                   }).pages() == range.pages();
  }

  // A slot for each cold page, in brackets if it is unmarked, and ! if a fork would wipe it.
  std::string text() const {
    std::string all;
    for_each_page(place(0, kPlaces + 2), [&](uintptr_t address) {
      const Page page = has({address, 0}) ? pages.at(address) : Page{};
      const auto slot = static_cast<uint32_t>(page.slot);
      all += fmt::format("{}{:>4}{}", (address - place(0).start) % place(0).bytes() == 0 ? "|" : "",
                         !has({address, 0})             ? ""
                         : page.entry == Page::kPresent ? "P"
                         : page.entry == Page::kMarker  ? std::to_string(slot)
                         : page.slot != kNoSlot         ? fmt::format("({})", slot)
                                                        : ".",
                         page.wiped_on_fork ? '!' : ' ');
    });
    return all + '\n';
  }

  bool has(Range range) const { return pages.contains(range.start); }
  void unmap(Range range) {
    pages.erase(pages.lower_bound(range.start), pages.lower_bound(range.end));
  }
  void empty(Range range, bool wiped_on_fork) {
    for_each_page(range, [&](uintptr_t page) { pages[page] = {.wiped_on_fork = wiped_on_fork}; });
  }
  Memory fork() const {
    Memory child = *this;
    for (auto& [address, page] : child.pages) {
      page = page.wiped_on_fork ? Page{.wiped_on_fork = true} : page;
    }
    child.probed = true;
    return child;
  }

  std::map<uintptr_t, Page> pages;
  bool probed = false;
};

std::string describe(const Message& event) {
  const auto name = [](Range range) {
    const uint64_t size = place(0).bytes();
    return fmt::format("{}+{}", (range.start - place(0).start) / size, range.bytes() / size);
  };
  if (const auto* move = std::get_if<Remapped>(&event)) {
    return fmt::format("move {} to {}; ", name(move->from), name(move->destination()));
  }
  const auto* removal = std::get_if<Removed>(&event);
  return removal != nullptr ? fmt::format("discard {}; ", name(removal->range))
                            : fmt::format("unmap {}; ", name(std::get<Unmapped>(event).range));
}

enum class Threads : uint8_t { kHeld, kOneThatIsLoose };

class Story {
 public:
  Story(uint32_t seed, Threads threads, bool with_unmarked)
      : random_(seed), threads_(threads), with_unmarked_(with_unmarked) {
    for (size_t number = 0; number < kPlaces; ++number) {
      if (random_() % 4 != 0) {
        fill(place(number));
      }
    }
    child = parent.fork();
    text = "before " + parent.text();
    constexpr size_t kCalls = 8;
    const size_t fork_after = threads == Threads::kHeld ? random_() % (kCalls + 1) : kCalls;
    for (size_t call = 0; call < kCalls; ++call) {
      play_call();
      child = call < fork_after ? parent.fork() : child;
    }
    while (!calls_.empty()) {
      const auto call =
          calls_.begin() + (threads == Threads::kHeld ? random_() % calls_.size() : 0);
      if (call->empty()) {
        calls_.erase(call);
        continue;
      }
      changes.add(call->front(), {threads == Threads::kHeld, threads != Threads::kHeld});
      text += describe(call->front());
      call->pop_front();
    }
    text += "\nparent " + parent.text() + "child  " + child.text();
  }

  Slots slots{[] {}};
  PageMap map{slots};
  Memory parent;
  Memory child;
  Changes changes;
  std::vector<Range> mapped_over;
  std::string text;

 private:
  using Page = Memory::Page;

  // One page of each place can testify to what became of those that are unmarked.
  void fill(Range range) {
    parent.empty(range, random_() % 8 == 0);
    const bool all_cold = random_() % 2 == 0;
    for_each_page(range, [&](uintptr_t address) {
      Page& page = parent.pages[address];
      const PageSet one = PageSet::only(index_in_region(address));
      Region& region = map.find_or_add(address, {});
      const bool testifies = with_unmarked_ && address == range.start + kPageSize;
      page.entry = all_cold || testifies ? Page::kMarker : static_cast<Page::Entry>(random_() % 3);
      if (page.entry == Page::kPresent) {
        region.note_mapped(one);
      } else if (page.entry == Page::kMarker) {
        region.lose(one);  // Any slot will do.
        page.slot = region.slot(index_in_region(address));
        if (with_unmarked_ && !testifies && random_() % 2 == 0) {
          page.entry = Page::kNone;
          map.set_unmarked(region_of(address), region, region.unmarked() | one);
        }
      }
    });
  }

  // No call acts on what an unfinished one has touched, except to fill a place that that has left.
  bool is_free(Range range) const {
    return threads_ != Threads::kHeld || (touched_ & range).empty();
  }

  void play_call() {
    const size_t number = random_() % kPlaces;
    Range from = place(number);
    if (!parent.has(from) || !is_free(from)) {
      return;
    }
    const bool wiped = parent.pages[from.start].wiped_on_fork;
    const auto kind = random_() % 10;
    if (const Range above = place(number + 1); kind >= 8 && !parent.has(above)) {
      parent.empty(above, wiped);  // It grows in place, with no event.
      touched_ |= above;
      from = place(number, 2);
    }
    std::deque<Message>& events = calls_.emplace_back();
    if (kind == 0) {
      events.emplace_back(Unmapped{from});
      parent.unmap(from);
    } else if (kind == 1) {  // It fails.
      events.emplace_back(Unmapped{from});
      mapped_over.push_back(from);
    } else if (kind == 2 && !with_unmarked_) {  // The new mapping is used, and then registered.
      events.emplace_back(Unmapped{from});
      parent.empty(from, false);
      parent.pages[from.start].entry = Page::kPresent;
    } else if (kind == 3) {
      events.emplace_back(Removed{from});
      parent.empty(from, wiped);
    } else if (kind == 9 || !move(from, kind == 4, events)) {
      return;
    }
    touched_ |= from;
  }

  bool move(Range from, bool keep_source, std::deque<Message>& events) {
    const Range to = place(random_() % kPlaces, from.pages() / kPagesInAPlace);
    const RangeSet replaced = parent.where(to, [](const Page&) { return true; });
    if (to.overlaps(from) || (!replaced.empty() && !is_free(to))) {
      return false;
    }
    if (!replaced.empty()) {
      events.emplace_back(Unmapped{to});
    }
    events.emplace_back(Remapped{from, to.start});
    for_each_page(from, [&](uintptr_t page) {
      parent.pages[page - from.start + to.start] = parent.pages[page];
    });
    if (keep_source) {
      parent.empty(from, parent.pages[from.start].wiped_on_fork);
    } else {
      parent.unmap(from);
      events.emplace_back(Unmapped{from});
    }
    touched_ |= to;
    return true;
  }

  std::mt19937 random_;
  const Threads threads_;
  const bool with_unmarked_;
  RangeSet touched_;
  std::vector<std::deque<Message>> calls_;
};

bool is_true_of(PageMap& map, const Memory& memory) {
  return std::ranges::all_of(memory.pages, [&](const auto& entry) {
    const auto& [address, page] = entry;
    const Region* region = map.find(address);
    const Slot source = region == nullptr ? kNoSlot : region->source(index_in_region(address));
    return page.entry == Memory::Page::kPresent || source == page.slot;
  });
}

void check_stories(Threads threads, bool with_unmarked) {
  int wrong = 0;
  for (uint32_t seed = 0; seed < 20'000 && wrong < 6; ++seed) {
    Story story(seed, threads, with_unmarked);
    SCOPED_TRACE(fmt::format("seed {}\n{}", seed, story.text));
    const Outcome outcome(story.changes, story.map, story.parent, [&](Range range) {
      return std::ranges::count(story.mapped_over, range) > 0;
    });
    PageMap inherited = inherit(story.map, outcome, story.parent, story.child, [&] {
      return story.parent.where(kUserAddresses,
                                [](const auto& page) { return page.wiped_on_fork; });
    });
    outcome.apply_to(story.map);
    const bool parent_is_right = is_true_of(story.map, story.parent);
    const bool child_is_right = is_true_of(inherited, story.child);
    EXPECT_TRUE(parent_is_right);
    EXPECT_TRUE(child_is_right);
    wrong += parent_is_right && child_is_right ? 0 : 1;
  }
}

TEST(Outcome, FollowsCallsThatWereAllUnderWayAtOnce) {
  check_stories(Threads::kHeld, false);
}

TEST(Outcome, FollowsPagesThatHadNoMarkerYet) {
  check_stories(Threads::kHeld, true);
}

TEST(Outcome, FollowsAThreadThatCannotBeHeld) {
  check_stories(Threads::kOneThatIsLoose, false);
}

// One mapping, whose first page has a marker and whose last is out with none.
struct TwoColdPages {
  explicit TwoColdPages(uint64_t length) : range(Range::of_pages(kRegionBytes, length)) {
    parent.empty(range, false);
    for (const uintptr_t address : {range.start, range.end - kPageSize}) {
      const PageSet one = PageSet::only(index_in_region(address));
      Region& region = map.find_or_add(address, {});
      region.lose(one);  // Any slot will do.
      parent.pages[address].slot = region.slot(index_in_region(address));
      map.set_unmarked(region_of(address), region, address == range.start ? PageSet() : one);
    }
    parent.pages[range.start].entry = Memory::Page::kMarker;
  }

  bool child_is_right(const RangeSet& wiped_by_the_flags) {
    Memory child = parent.fork();
    const Outcome outcome(changes, map, parent, [](Range) { return false; });
    PageMap inherited = inherit(map, outcome, parent, child, [&] { return wiped_by_the_flags; });
    return is_true_of(inherited, child);
  }

  const Range range;
  Slots slots{[] {}};
  PageMap map{slots};
  Memory parent;
  Changes changes;
};

TEST(Outcome, TakesNoDiscardedNeighbourForASignOfWiping) {
  TwoColdPages story(2);
  const Range first = Range::of_pages(story.range.start, 1);
  story.parent.empty(first, false);
  story.changes.add(Removed{first}, {.held = true});
  EXPECT_TRUE(story.child_is_right({}));
}

TEST(Outcome, BelievesADistantMarkerRatherThanFlagsThatHaveChangedSinceTheFork) {
  TwoColdPages story(3 * kRegionPages);
  EXPECT_TRUE(story.child_is_right(story.range));
}

}  // namespace
}  // namespace spillway::pager
