#include "pager/spaces/page_map.h"

#include <gtest/gtest.h>

#include <random>

namespace spillway::pager {
namespace {

constexpr uint64_t kPages = 6 * kRegionPages;
using Model = std::map<uintptr_t, Slot>;  // The pages that are out.

void erase(Model& model, Range range) {
  model.erase(model.lower_bound(range.start), model.lower_bound(range.end));
}

Model contents(PageMap& map) {
  Model found;
  map.for_each(kUserAddresses, [&](uintptr_t base, const Region& region) {
    region.out().for_each([&](size_t page) { found[base + page * kPageSize] = region.slot(page); });
  });
  return found;
}

void page_out(PageMap& map, Slots& slots, Model& model, uintptr_t address) {
  Region::SlotOfPage by_page{};
  const size_t index = index_in_region(address);
  const auto slot = std::span(by_page).subspan(index, 1);
  slots.allocate(slot);
  slots.advance(slot, Slots::State::kStored);
  model[address] = slot[0];
  map.find_or_add(address, {}).note_evicted(PageSet::only(index), by_page);
  slots.release(slot);
}

void move(PageMap& map, Model& model, Range from, Range to) {
  map.move(from, to.start);
  const Model moved(model.lower_bound(from.start), model.lower_bound(from.end));
  erase(model, from);
  erase(model, to);
  for (const auto& [address, slot] : moved) {
    model[address - from.start + to.start] = slot;
  }
}

TEST(PageMap, FollowsAModelAndLeaksNoSlot) {
  Slots slots([] {});
  std::mt19937 random(1);
  const auto range_of = [&](uint64_t pages) {
    return Range::of_pages(random() % kPages * kPageSize, pages);
  };
  {
    PageMap map(slots);
    Model model;
    for (int step = 0; step < 3000; ++step) {
      const Range range = range_of(1 + random() % (2 * kRegionPages));
      const auto kind = random() % 6;
      if (kind == 0) {
        map.forget(range);
        erase(model, range);
      } else if (kind == 1) {
        map.discard(range);
        erase(model, range);
      } else if (kind == 2) {
        move(map, model, range, range_of(range.pages()));
      } else if (kind == 3) {
        PageMap child = map.copy(kUserAddresses, 0);
        ASSERT_EQ(contents(child), model);
      } else {
        for (uintptr_t at = range.start; at < range.end; at += (1 + random() % 9) * kPageSize) {
          page_out(map, slots, model, at);
        }
      }
      ASSERT_EQ(contents(map), model) << "at step " << step;
      ASSERT_EQ(map.pages_out(range).pages(),
                std::distance(model.lower_bound(range.start), model.lower_bound(range.end)));
      ASSERT_EQ(slots.in_use(), model.size()) << "at step " << step;
      slots.recycle(slots.take_garbage(kPages));
    }
  }
  EXPECT_EQ(slots.in_use(), 0);
}

TEST(Region, AnUnchangedPageGetsItsOldSlotBackAndAPageOfZerosNone) {
  Slots slots([] {});
  Region region(slots, 0, {});
  const auto evict = [&](const PageSet& pages, Region::SlotOfPage& old) {
    Region::SlotOfPage fresh{};
    pages.for_each([&](size_t page) { slots.allocate(std::span(fresh).subspan(page, 1)); });
    region.note_evicted(pages, old = fresh);
    return fresh;
  };
  const PageSet all = PageSet::within(0, Range::of_pages(0, 3));
  Region::SlotOfPage old;
  const Region::SlotOfPage first = evict(all, old);
  slots.advance(std::span(first).first(3), Slots::State::kStored);
  region.note_arrived(all, true);
  EXPECT_EQ(region.kept_slots(), 3);

  const Region::SlotOfPage second = evict(all, old);
  slots.set_original(second[0], old[0]);
  slots.set_original(second[1], kNoSlot);
  slots.set_original(second[2], old[2]);
  slots.advance(std::span(second).first(3), Slots::State::kAlias);
  slots.release(old);
  region.claim(PageSet::only(2));  // A transfer knows this one by its alias.
  region.resolve_aliases(all, second);
  EXPECT_EQ(region.source(0), first[0]);
  EXPECT_FALSE(region.out().has(1));
  EXPECT_EQ(region.source(2), second[2]);
  EXPECT_EQ(slots.original_of(second[2]), first[2]);
  region.forget(all);
  EXPECT_EQ(slots.in_use(), 0);
  EXPECT_EQ(slots.take_garbage(10).size(), 3);
}

}  // namespace
}  // namespace spillway::pager
