#include "agent/local_loans.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kLoanDeadline = 2s;
// The rest of the deadline is for noticing the shortage, and slack.
constexpr Duration kTimeForPagingOut = 1400ms;
// The host's donor may need 0.8 s of the same disk to save what it has lent: see WriteBehind. It
// is late if it has to wait, so half as much again is kept for it.
constexpr Duration kMostTimeForOwnDonor = 1200ms;
constexpr uint64_t kOwnDonorsPercent = 150;
// The donor's need falls by this part at each note, so that loans do not follow all its swings.
constexpr uint64_t kUnsavedDecayDivisor = 64;
// Of the time that the disk leaves over, donors get this part, and the rest is more slack.
constexpr int kDonorTimeDivisor = 2;
constexpr uint64_t kLargestLateDivisor = 1024;
constexpr Duration kPatienceWithLateLoans = 10s;
constexpr Duration kLoanReviewInterval = 50ms;
// A cgroup's limit is not moved for every change in the host's free memory, only for this part.
constexpr uint64_t kLeastIncreaseDivisor = 32;

uint64_t written_in(Duration time, uint64_t rate) {
  return rate / (1s / 1ms) * (time / 1ms);
}

}  // namespace

LocalLoans::LocalLoans(EventLoop& loop, const Settings& settings)
    : clock_(loop), settings_(settings), review_(loop.new_timer([this] { review(); })) {
  if (settings.limit != 0 && settings.return_rate == 0) {
    const uint64_t enough_rate =
        settings.limit / ((kTimeForPagingOut - kMostTimeForOwnDonor) / 1ms) * (1s / 1ms);
    gauge_.emplace(loop, ReturnProbe::Settings{settings.system, settings.slab_size, enough_rate},
                   [this] { review_->set_soon(); });
  }
  resume();
}

void LocalLoans::resume() {
  allowed_ = settings_.limit;
  late_divisor_ = 1;
  review_->set_soon();
}

uint64_t LocalLoans::return_rate() const {
  return gauge_ ? gauge_->rate() : settings_.return_rate;
}

uint64_t LocalLoans::disk_budget() const {
  const uint64_t for_own_donor = std::min(donor_unsaved_ * kOwnDonorsPercent / 100,
                                          written_in(kMostTimeForOwnDonor, return_rate()));
  return written_in(kTimeForPagingOut, return_rate()) - for_own_donor;
}

uint64_t LocalLoans::returnable() const {
  return std::min({disk_budget() / late_divisor_, disk_room_, swap_room_});
}

// Even if donors take nothing in this time, the disk can still take all that is owed afterwards.
Duration LocalLoans::time_for_donors() const {
  uint64_t to_spare = disk_budget();
  for (const auto& [id, account] : accounts_) {
    to_spare = minus_or_zero(to_spare, account.outstanding() - account.granted);
  }
  const uint64_t per_millisecond = std::max<uint64_t>(written_in(1ms, return_rate()), 1);
  return std::chrono::milliseconds(to_spare / per_millisecond) / kDonorTimeDivisor;
}

void LocalLoans::note(Id id, std::string name, const LocalLoan& loan, Grant grant) {
  Account& account = accounts_[id];
  account.name = std::move(name);
  account.grant = std::move(grant);
  account.loan = loan;
  review_->set_soon();
}

void LocalLoans::forget(Id id) {
  if (accounts_.erase(id) != 0) {
    review_->set_soon();
  }
}

void LocalLoans::set_affordable(uint64_t bytes) {
  affordable_ = bytes;
  review();
}

void LocalLoans::note_donor(uint64_t unsaved_bytes, bool reclaiming) {
  donor_unsaved_ = std::max(unsaved_bytes, donor_unsaved_ - donor_unsaved_ / kUnsavedDecayDivisor);
  donor_reclaiming_ = reclaiming;
  review_->set_soon();
}

void LocalLoans::check_disk_room() {
  if (settings_.limit == 0 || (gauge_ && gauge_->is_probing())) {
    return;  // The room that a probe takes is soon free again.
  }
  const Result<uint64_t> room = disk_room_for_loans(settings_.system, settings_.slab_size);
  if (!room && disk_room_ != 0) {
    spdlog::warn("making no local loans, since they could not come back in time: {}",
                 room.error().message);
  }
  disk_room_ = room ? *room : 0;
  review_->set_soon();
}

void LocalLoans::reclaim(uint64_t bytes, Returned done) {
  const uint64_t used = stats().used_bytes;
  allowed_ = std::min(allowed_, minus_or_zero(used, bytes));
  reclaims_.push_back({used, clock_.now() + kPatienceWithLateLoans, std::move(done)});
  review();
}

LocalLoanStats LocalLoans::stats() const {
  LocalLoanStats stats{.offer_bytes = pool(),
                       .late_returns = late_returns_,
                       .return_bytes_per_second = return_rate()};
  for (const auto& [id, account] : accounts_) {
    stats.lent_bytes += account.outstanding();
    stats.used_bytes += account.loan.used;
    stats.overdue_bytes += account.overdue ? minus_or_zero(account.loan.held, account.granted) : 0;
  }
  return stats;
}

void LocalLoans::review() {
  if (settings_.limit != 0 && read_swap_room_) {
    swap_room_ = read_swap_room_();
  }
  for (auto& [id, account] : accounts_) {
    check_deadline(account);
  }
  share();
  send_grants();
  if (std::ranges::any_of(accounts_, [](const auto& entry) {
        return entry.second.loan.held > entry.second.granted;
      })) {
    review_->set_no_later_than(clock_.now() + kLoanReviewInterval);
  }
  finish_reclaims();
  if (gauge_) {
    review_gauge();
  }
}

bool LocalLoans::is_any_returning() const {
  return std::ranges::any_of(accounts_,
                             [](const auto& entry) { return entry.second.is_returning(); });
}

void LocalLoans::send_grants() {
  const bool call_is_over = !is_any_returning();
  const Duration for_donors = time_for_donors();
  for (auto& [id, account] : accounts_) {
    const bool call_has_ended = call_is_over && std::exchange(account.call_is_open, false);
    if (std::exchange(account.must_be_told, false) || call_has_ended) {
      account.grant({account.granted, for_donors, account.call_is_open});
    }
  }
}

// The first container has the disk measured. After that, only a wish for a loan is worth the wear.
void LocalLoans::review_gauge() {
  bool in_demand = !gauge_->has_measured() && !accounts_.empty();
  for (const auto& [id, account] : accounts_) {
    in_demand |= account.loan.wanted > 0 && allowed_ > 0;
  }
  if (donor_reclaiming_ || is_any_returning()) {
    gauge_->cancel();
  } else if (in_demand && disk_room_ != 0) {
    gauge_->renew_if_due();
  }
}

void LocalLoans::check_deadline(Account& account) {
  if (account.loan.held <= account.granted) {
    account.due = Instant::max();
    if (std::exchange(account.overdue, false)) {
      spdlog::info("{} has given its local loan back", account.name);
    }
  } else if (account.due == Instant::max()) {
    // An earlier agent lent it, and the monitor does not know that it now has a deadline.
    account.due = clock_.now() + kLoanDeadline;
    account.call_is_open = account.must_be_told = true;
  } else if (clock_.now() > account.due && !account.overdue) {
    if (stats().overdue_bytes == 0) {  // Once for all that are late together.
      late_divisor_ = std::min(2 * late_divisor_, kLargestLateDivisor);
      if (gauge_) {
        gauge_->doubt();
      }
    }
    account.overdue = true;
    ++late_returns_;
    spdlog::warn(
        "{} is late in giving back {} of its local loan: its pages cannot "
        "leave fast enough. Until `spillway lend`, local loans are limited to {}",
        account.name, format_size(account.loan.held - account.granted), format_size(returnable()));
  }
}

// What an overdue container holds cannot be had, so the others make do with less.
void LocalLoans::share() {
  uint64_t left = pool();
  uint64_t unlent = pool();
  std::vector<Account*> sharers;
  for (auto& [id, account] : accounts_) {
    unlent = minus_or_zero(unlent, account.outstanding());
    if (account.overdue) {
      left = minus_or_zero(left, account.outstanding());
      set_grant(account, std::min(account.granted, pool() / accounts_.size()));
    } else {
      sharers.push_back(&account);
    }
  }
  std::ranges::sort(sharers, std::less(), [](const Account* each) { return each->loan.wanted; });
  size_t sharers_left = sharers.size();
  for (Account* account : sharers) {
    const uint64_t fair = std::min(account->loan.wanted, left / sharers_left--);
    left -= fair;
    const uint64_t grant = std::min(fair, account->outstanding() + unlent);
    const bool has_waited = std::exchange(account->awaits_share, grant < fair);
    if (grant < account->granted || grant == account->loan.wanted ||
        (has_waited && grant == fair) ||
        grant > account->granted + account->granted / kLeastIncreaseDivisor) {
      unlent -= minus_or_zero(grant, account->outstanding());
      set_grant(*account, grant);
    }
  }
}

void LocalLoans::set_grant(Account& account, uint64_t bytes) {
  if (bytes == account.granted) {
    return;
  }
  account.loan.held = account.outstanding();  // Until the monitor says otherwise.
  account.granted = bytes;
  if (account.loan.held > bytes) {
    account.due = std::min(account.due, clock_.now() + kLoanDeadline);
    account.call_is_open = true;
  }
  account.must_be_told = true;
}

void LocalLoans::finish_reclaims() {
  while (!reclaims_.empty()) {
    const LocalLoanStats now = stats();
    const bool back = now.lent_bytes <= allowed_;
    if (!back && clock_.now() < reclaims_.front().give_up_at) {
      return;
    }
    const Reclaim reclaim = std::move(reclaims_.front());
    reclaims_.pop_front();
    if (back) {
      reclaim.done(minus_or_zero(reclaim.used_before, now.used_bytes));
      continue;
    }
    std::vector<std::string> late;
    for (const auto& [id, account] : accounts_) {
      if (account.loan.held > account.granted) {
        late.push_back(account.name);
      }
    }
    reclaim.done(failure("{} of local loans is not back after {} s, and is still owed by {}",
                         format_size(now.lent_bytes - allowed_), kPatienceWithLateLoans / 1s,
                         fmt::join(late, ", ")));
  }
}

}  // namespace spillway
