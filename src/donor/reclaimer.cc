#include "donor/reclaimer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/size.h"

namespace spillway {
namespace {

constexpr Duration kStep = 2ms;
// By when the system must have the memory. `reclaim_deadline` leaves it the last part of this.
constexpr Duration kPromisedTime = 2s;
// How long a volume has to answer a recall before the donor looks elsewhere.
constexpr Duration kAnswerTime = 100ms;
// Most answers take less than this, and are not worth a write to disk.
constexpr Duration kHeadStart = 10ms;
// After this, the rest of the time is the disk's.
constexpr Duration kAskingTime = 250ms;
// With this little left, the disk is no longer counted on while there is anybody to ask.
constexpr Duration kLastCall = 500ms;
// Between steps after the deadline, when the wait may be long.
constexpr Duration kLateStep = 20ms;

bool is_unanswered(const Slab& slab) {
  return slab.standing == Standing::kRecalled && !slab.kept;
}

// Nobody will miss a slab that was never written, and few the copy that is never read.
bool is_colder(const Slab* a, const Slab* b) {
  return std::pair(a->written_end > 0, a->reads) < std::pair(b->written_end > 0, b->reads);
}

}  // namespace

Reclaimer::Reclaimer(Ledger& ledger, Leaver& leaver)
    : ledger_(ledger),
      leaver_(leaver),
      clock_(ledger.env().clock),
      timer_(clock_.new_timer([this] { step(); })) {}

void Reclaimer::reclaim(uint64_t bytes, Done done) {
  uint64_t lent = ledger_.stats().lent_bytes - overdue_bytes();
  if (!requests_.empty()) {
    lent = std::min(lent, requests_.back().target);
  }
  const uint64_t freed = round_up(std::min(bytes, lent), ledger_.options().slab_size);
  requests_.push_back({.start = clock_.now(),
                       .deadline = clock_.now() + ledger_.options().reclaim_deadline,
                       .target = lent - freed,
                       .report = {.freed_bytes = freed},
                       .parked_before = ledger_.bytes_ever_parked(),
                       .done = std::move(done)});
  ledger_.options().offer = std::min(ledger_.options().offer, lent - freed);
  ledger_.set_reclaiming(true);
  timer_->set_soon();
}

uint64_t Reclaimer::overdue_bytes() const {
  const uint64_t offer = round_down(ledger_.options().offer, ledger_.options().slab_size);
  return minus_or_zero(ledger_.stats().lent_bytes,
                       std::max(late_target_.value_or(UINT64_MAX), offer));
}

void Reclaimer::drain() {
  draining_ = true;
  ledger_.options().offer = 0;
  review_standings();
}

void Reclaimer::stop_draining() {
  if (std::exchange(draining_, false)) {
    review_standings();
  }
}

void Reclaimer::step() {
  const Instant now = clock_.now();
  for (; !requests_.empty(); requests_.pop_front()) {
    Request& oldest = requests_.front();
    if (now >= oldest.deadline) {
      seize_saved_slabs(oldest.target);
      drop_on_one_yes(ledger_, leaver_, oldest.target);
    } else if (ledger_.stats().lent_bytes > oldest.target) {
      advance(now);
      timer_->set(now + kStep);
      return;
    }
    finish(std::move(oldest));
  }
  if (overdue_bytes() != 0) {
    pursue_overdue(now);
    timer_->set(now + kLateStep);
  } else if (std::exchange(late_target_, std::nullopt)) {
    spdlog::info("no reclaimed memory is overdue any more");
  }
  review_standings();
  ledger_.set_reclaiming(false);
}

Haste Reclaimer::haste(Instant now) const {
  if (now >= requests_.front().deadline - kLastCall) {
    return Haste::kLastCall;
  }
  return now >= requests_.front().start + kAskingTime ? Haste::kRacing : Haste::kAsking;
}

Reclaimer::Triage Reclaimer::triage(Instant now) {
  const auto is_overdue = [now](const auto& entry) {
    return is_unanswered(entry.second) && now >= entry.second.recalled_at + kAnswerTime;
  };
  Triage found;
  for (auto& [token, tenant] : ledger_.tenants()) {
    const bool silent = tenant.owner == nullptr || std::ranges::any_of(tenant.slabs, is_overdue);
    for (auto& [id, slab] : tenant.slabs) {
      if (!slab.is_writable() || leaves_by_ticket(slab)) {
        continue;
      }
      if (slab.kept) {
        (slab.spare ? found.spare : found.kept).push_back(&slab);
      } else if (silent) {
        found.silent.push_back(&slab);
      } else if (is_unanswered(slab)) {
        found.awaited.push_back(&slab);
      } else {
        found.askable.push_back(&slab);
      }
    }
  }
  return found;
}

void Reclaimer::advance(Instant now) {
  const uint64_t target = requests_.back().target;
  const uint64_t departing = advance_departures(ledger_, leaver_, target, haste(now));
  Triage found = triage(now);
  const uint64_t size = ledger_.options().slab_size;
  const uint64_t excess = minus_or_zero(ledger_.stats().lent_bytes, target + departing);
  const size_t unasked = minus_or_zero(excess / size, found.awaited.size() + found.spare.size());
  size_t needed = minus_or_zero(unasked, ledger_.parking_bytes() / size);

  const size_t to_ask =
      std::min(how_many_to_ask(found, unasked, needed, now), found.askable.size());
  if (to_ask > 0) {
    std::ranges::stable_sort(found.askable, is_colder);
    for (Slab* slab : std::span(found.askable).first(to_ask)) {
      recall(*slab, now);
    }
    needed = minus_or_zero(needed, to_ask);
  }

  // A disk that takes no writes may give nothing back either, so rescues from memory go on for now.
  if (ledger_.options().writes_through() && !ledger_.disk_is_fit() &&
      now < requests_.front().deadline - kLastCall) {
    needed = minus_or_zero(needed, std::exchange(found.kept, {}).size());
  }
  park_some(std::move(found.kept), needed, now);
  park_some(std::move(found.silent), needed, now);
  size_t uncovered =
      minus_or_zero(ledger_.stats().lent_bytes, target + departing + ledger_.parking_bytes()) /
      size;
  park_some(std::move(found.spare), uncovered, now);
  if (found.askable.empty()) {
    park_ahead(found.awaited, now);
  }
}

// `unasked` slabs must go beyond the spare and the awaited; `needed` are not being parked yet.
size_t Reclaimer::how_many_to_ask(const Triage& found, size_t unasked, size_t needed,
                                  Instant now) const {
  if (now >= requests_.front().deadline - kLastCall || ledger_.disk_is_failing()) {
    return unasked;
  }
  if (now >= requests_.back().start + kAskingTime) {
    return minus_or_zero(needed, found.kept.size() + found.silent.size());
  }
  return needed;
}

// In random order: when both holders of a stripe reclaim, one of them has soon parked it.
void Reclaimer::park_some(std::vector<Slab*> slabs, size_t& needed, Instant now) {
  // These give the most memory for the disk's time.
  const auto is_mostly_saved = [this](const Slab* slab) {
    return slab->unsaved_bytes <= ledger_.options().slab_size / 2;
  };
  const auto first_full = std::partition(slabs.begin(), slabs.end(), is_mostly_saved);
  for (auto next = slabs.begin(); next != slabs.end() && needed > 0; ++next) {
    const size_t alike = (next < first_full ? first_full : slabs.end()) - next;
    std::iter_swap(next, next + static_cast<ptrdiff_t>(ledger_.env().random.below(alike)));
    if (ledger_.can_park(**next)) {
      recall(**next, now);
      ledger_.park(**next);
      --needed;
    }
  }
}

// Only a little at a time, since a slab that turns out to be a last copy would queue behind it.
void Reclaimer::park_ahead(const std::vector<Slab*>& awaited, Instant now) {
  for (Slab* slab : awaited) {
    const uint64_t lent = ledger_.stats().lent_bytes;
    const uint64_t excess = minus_or_zero(lent, requests_.back().target);
    if (ledger_.parking_bytes() < std::min(excess, ledger_.options().parking_window) &&
        now >= slab->recalled_at + kHeadStart && ledger_.can_park(*slab)) {
      ledger_.park(*slab);
    }
  }
}

void Reclaimer::recall(Slab& slab, Instant now) {
  if (slab.standing != Standing::kRecalled) {
    slab.recalled_at = now;
    ledger_.set_standing(slab, Standing::kRecalled);
  }
}

// Not even a slab that its volume called spare may go unsaved: the other copy may have died since.
void Reclaimer::seize_saved_slabs(uint64_t target) {
  std::vector<Slab*> saved;
  ledger_.for_each_slab([&](Slab& slab) {
    if (slab.memory && slab.may_leave_memory()) {
      saved.push_back(&slab);
    }
  });
  // Known last copies go last, since they are rescued sooner from memory.
  std::ranges::stable_sort(saved, std::less(),
                           [](const Slab* slab) { return std::pair(!slab->spare, slab->kept); });
  for (Slab* slab : saved) {
    if (ledger_.stats().lent_bytes > target) {
      ledger_.seize(*slab);
    }
  }
}

// Any slab will do by now, so all are recalled, and the first to be saved or released count.
void Reclaimer::pursue_overdue(Instant now) {
  const uint64_t target = ledger_.stats().lent_bytes - overdue_bytes();
  seize_saved_slabs(target);
  drop_on_one_yes(ledger_, leaver_, target);
  advance_departures(ledger_, leaver_, target, Haste::kLastCall);
  std::vector<Slab*> writable;
  ledger_.for_each_slab([&](Slab& slab) {
    if (slab.memory) {
      recall(slab, now);
    }
    if (slab.is_writable()) {
      writable.push_back(&slab);
    }
  });
  size_t needed =
      minus_or_zero(overdue_bytes(), ledger_.parking_bytes()) / ledger_.options().slab_size;
  park_some(std::move(writable), needed, now);
}

void Reclaimer::finish(Request request) {
  DonorStats& stats = ledger_.stats();
  ReclaimReport& report = request.report;
  report.overdue_bytes = minus_or_zero(stats.lent_bytes, request.target);
  report.freed_bytes = minus_or_zero(report.freed_bytes, report.overdue_bytes);
  report.parked_bytes =
      std::min(ledger_.bytes_ever_parked() - request.parked_before, report.freed_bytes);
  ++stats.reclaims;
  stats.reclaimed_bytes += report.freed_bytes;
  if (report.overdue_bytes != 0) {
    late_target_ = request.target;
    report.is_late = true;
    ++stats.late_reclaims;
    spdlog::error("a reclaim is late: {} stays lent until {}its borrowers have moved their pages",
                  format_size(report.overdue_bytes),
                  ledger_.options().has_disk ? "the disk has saved it or " : "");
  }
  ledger_.env().memory.after_returns(
      [this, alive = std::weak_ptr(alive_), finished = std::move(request)]() mutable {
        if (!alive.expired()) {
          report_return(finished);
        }
      });
}

// The system has the memory by now. On small pages that can take longer than all the rest.
void Reclaimer::report_return(Request& request) {
  ReclaimReport& report = request.report;
  report.took = clock_.now() - request.start;
  if (report.took > kPromisedTime && !std::exchange(report.is_late, true)) {
    ++ledger_.stats().late_reclaims;
    spdlog::error("a reclaim was late: the system had its {} back only after {} ms",
                  format_size(report.freed_bytes), report.took / 1ms);
  }
  request.done(report);
}

// This also takes back the recalls that turned out not to be needed.
void Reclaimer::review_standings() {
  if (!requests_.empty() || late_target_) {
    return;
  }
  const bool leave = draining_ || !ledger_.disk_is_fit();
  ledger_.for_each_slab([&](Slab& slab) {
    Leaver::stop(slab, Departure::Purpose::kReclaim);
    if (slab.memory) {
      if (!slab.tenant.expired) {
        ledger_.stop_parking(slab);
      }
      slab.kept = slab.spare = false;
      ledger_.set_standing(slab, leave ? Standing::kLeaving : Standing::kLent);
    }
  });
}

}  // namespace spillway
