#include "donor/departures.h"

namespace spillway {
namespace {

bool is_being_reclaimed(const Slab& slab) {
  return slab.memory && slab.departure && slab.departure->purpose == Departure::Purpose::kReclaim;
}

void drop_if_staying(Ledger& ledger, Leaver& leaver, uint64_t target, size_t racks) {
  ledger.for_each_slab([&](Slab& slab) {
    if (ledger.stats().lent_bytes > target && is_being_reclaimed(slab) &&
        slab.departure->racks_staying() >= racks) {
      leaver.drop(slab);
    }
  });
}

// Those with a yes are sure to go in time, so they are chosen first. The others get the disk first.
void race(Ledger& ledger, Leaver& leaver, std::vector<Slab*> refused, size_t count) {
  std::ranges::stable_sort(refused, std::greater(), [](const Slab* slab) {
    return std::pair(slab->departure->yes != 0, slab->departure->has_called_heir);
  });
  refused.resize(std::min(refused.size(), count));
  std::ranges::reverse(refused);
  for (Slab* slab : refused) {
    leaver.call_heir(*slab);
    if (slab->is_writable() && ledger.can_park(*slab)) {
      ledger.park(*slab);
    }
  }
}

}  // namespace

bool leaves_by_ticket(const Slab& slab) {
  return slab.memory && (slab.departure || slab.unsaved_bytes != 0) && Leaver::may_leave(slab);
}

uint64_t advance_departures(Ledger& ledger, Leaver& leaver, uint64_t target, Haste haste) {
  drop_if_staying(ledger, leaver, target, Leaver::kRacksToStay);
  std::vector<Slab*> unasked;
  std::vector<Slab*> refused;
  size_t awaited = 0;
  size_t others = 0;
  ledger.for_each_slab([&](Slab& slab) {
    if (!leaves_by_ticket(slab)) {
      others += slab.memory ? 1 : 0;
    } else if (!is_being_reclaimed(slab)) {
      unasked.push_back(&slab);
    } else if (!leaver.expects_answers(*slab.departure)) {
      refused.push_back(&slab);
    } else {
      ++awaited;
    }
  });
  const uint64_t size = ledger.options().slab_size;
  const size_t needed =
      minus_or_zero(minus_or_zero(ledger.stats().lent_bytes, target) / size, awaited);
  const size_t counted_on = std::ranges::count_if(refused, [haste](const Slab* slab) {
    return haste == Haste::kRacing || (haste == Haste::kLastCall && slab->departure->yes != 0);
  });
  const size_t to_ask = std::min(minus_or_zero(needed, counted_on), unasked.size());
  std::ranges::stable_sort(unasked, {}, &Slab::reads);
  for (Slab* slab : std::span(unasked).first(to_ask)) {
    leaver.start(*slab, Departure::Purpose::kReclaim);
  }
  if (haste != Haste::kAsking || to_ask == unasked.size()) {
    const size_t covered = haste == Haste::kLastCall ? 0 : to_ask + others;
    race(ledger, leaver, std::move(refused), minus_or_zero(needed, covered));
  }
  return (awaited + to_ask) * size;
}

void drop_on_one_yes(Ledger& ledger, Leaver& leaver, uint64_t target) {
  drop_if_staying(ledger, leaver, target, Leaver::kRacksToStay);
  drop_if_staying(ledger, leaver, target, 1);
}

}  // namespace spillway
