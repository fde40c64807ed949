#include "pager/eviction/evicted_pages.h"

#include <cstring>

#include "base/bytes.h"

namespace spillway::pager {

void EvictedPages::record(const PageSet& pages,
                          const std::function<void(Region::SlotOfPage&)>& note_evicted) {
  pages_ = pages;
  held_.resize(pages_.size());
  slots_.allocate(held_);
  slots_.share(held_);
  size_t rank = 0;
  pages_.for_each([&](size_t page) { old_slots_[page] = new_slots_[page] = held_[rank++]; });
  note_evicted(old_slots_);
  pages_.for_each([&](size_t page) { held_.push_back(old_slots_[page]); });
}

// The donors that hold a slot may have failed since its page came back, and then the page in hand
// may be the last good copy.
void EvictedPages::check_old_slots() {
  std::vector<Slot> stored;
  pages_.for_each([&](size_t page) {
    if (const Slot old = slots_.original_of(old_slots_[page]);
        old != kNoSlot && slots_.state_of(old) == Slots::State::kStored) {
      stored.push_back(old);
    }
  });
  old_slots_are_readable_ = path_.backing.can_read(stored);
}

void EvictedPages::classify(size_t page, const std::byte* data) {
  if (is_all_zeros(data)) {
    slots_.set_original(new_slots_[page], kNoSlot);
    zeros_.add(page);
    return;
  }
  const Fingerprint fingerprint = fingerprint_of(data);
  if (share_with_twin(page, fingerprint)) {
    return;
  }
  if (const Slot old = slots_.original_of(old_slots_[page]);
      old != kNoSlot && old_slots_are_readable_ && slots_.has_fingerprint(old, fingerprint)) {
    slots_.set_original(new_slots_[page], old);
    path_.twins.remember(base_ + page * kPageSize, fingerprint, old);
    unchanged_.add(page);
    return;
  }
  path_.twins.remember(base_ + page * kPageSize, fingerprint, new_slots_[page]);
  slots_.set_fingerprint(new_slots_[page], fingerprint);
  if (std::byte* place = free_space(); place != data) {
    std::memcpy(place, data, kPageSize);
  }
  to_write_.push_back(new_slots_[page]);
  changed_.add(page);
}

bool EvictedPages::share_with_twin(size_t page, const Fingerprint& fingerprint) {
  const std::array twin = {path_.twins.find(base_ + page * kPageSize, fingerprint)};
  const bool sound =
      twin[0] != kNoSlot && twin[0] != slots_.original_of(old_slots_[page]) &&
      (slots_.state_of(twin[0]) == Slots::State::kBuffered || path_.backing.can_read(twin));
  if (sound) {
    slots_.set_original(new_slots_[page], twin[0]);
    twinned_.add(page);
  }
  slots_.release(twin);
  return sound;
}

void EvictedPages::publish() {
  const auto advance = [&](const PageSet& pages, Slots::State state) {
    std::vector<Slot> slots;
    pages.for_each([&](size_t page) { slots.push_back(new_slots_[page]); });
    slots_.advance(slots, state);
  };
  path_.backing.begin_write(to_write_, buffer_);
  advance(zeros_ | unchanged_ | twinned_, Slots::State::kAlias);
  (pages_ - zeros_ - unchanged_ - twinned_ - changed_).for_each([&](size_t page) {
    slots_.set_lost(new_slots_[page]);
  });
}

void EvictedPages::tell(Region& region) const {
  size_t had_slots = 0;
  pages_.for_each([&](size_t page) { had_slots += old_slots_[page] != kNoSlot ? 1 : 0; });
  region.resolve_aliases(zeros_ | unchanged_ | twinned_, new_slots_);
  region.heat.rewrites.note_eviction(pages_.size(), had_slots, unchanged_.size());
}

void EvictedPages::page_out() {
  path_.counters.evicted_zeros += zeros_.size();
  path_.counters.evicted_unchanged += unchanged_.size() + twinned_.size();
  // The new copies may need the room of the old.
  slots_.release(std::span(held_).subspan(pages_.size()));
  held_.resize(pages_.size());
  path_.backing.write(to_write_, buffer_);
  path_.counters.paged_out += to_write_.size();
  slots_.release(held_);
}

}  // namespace spillway::pager
