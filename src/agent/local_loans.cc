#include "agent/local_loans.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kLoanDeadline = 2s;
// The rest of the deadline is for noticing the shortage, for attaching to processes, and slack.
constexpr Duration kTimeForPagingOut = 1500ms;
constexpr Duration kPatienceWithLateLoans = 10s;
constexpr Duration kLoanReviewInterval = 50ms;
// A cgroup's limit is not moved for every change in the host's free memory.
constexpr uint64_t kLeastLoanIncrease = 16 * kMiB;

}  // namespace

LocalLoans::LocalLoans(Clock& clock, const Settings& settings)
    : clock_(clock), settings_(settings), review_(clock.new_timer([this] { review(); })) {
  resume();
}

void LocalLoans::resume() {
  allowed_ = settings_.limit;
  returnable_ = settings_.return_rate / 1000 * (kTimeForPagingOut / 1ms);
  review_->set_soon();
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

void LocalLoans::reclaim(uint64_t bytes, Returned done) {
  const uint64_t used = stats().used_bytes;
  allowed_ = std::min(allowed_, minus_or_zero(used, bytes));
  reclaims_.push_back({used, clock_.now() + kPatienceWithLateLoans, std::move(done)});
  review();
}

LocalLoanStats LocalLoans::stats() const {
  LocalLoanStats stats{.offer_bytes = pool(), .late_returns = late_returns_};
  for (const auto& [id, account] : accounts_) {
    stats.lent_bytes += account.outstanding();
    stats.used_bytes += account.loan.used;
    stats.overdue_bytes += account.overdue ? minus_or_zero(account.loan.held, account.granted) : 0;
  }
  return stats;
}

void LocalLoans::review() {
  for (auto& [id, account] : accounts_) {
    check_deadline(account);
  }
  share();
  if (std::ranges::any_of(accounts_, [](const auto& entry) {
        return entry.second.loan.held > entry.second.granted;
      })) {
    review_->set_no_later_than(clock_.now() + kLoanReviewInterval);
  }
  finish_reclaims();
}

void LocalLoans::check_deadline(Account& account) {
  if (account.loan.held <= account.granted) {
    account.due = Instant::max();
    if (std::exchange(account.overdue, false)) {
      spdlog::info("{} has given its local loan back", account.name);
    }
  } else if (account.due == Instant::max()) {
    account.due = clock_.now() + kLoanDeadline;  // An earlier agent lent it.
  } else if (clock_.now() > account.due && !account.overdue) {
    if (stats().overdue_bytes == 0) {  // Once for all that are late together.
      returnable_ /= 2;
    }
    account.overdue = true;
    ++late_returns_;
    spdlog::warn(
        "{} is late in giving back {} of its local loan: its pager is stopped, or its pages cannot "
        "leave fast enough. Until `spillway lend`, local loans are limited to {}",
        account.name, format_size(account.loan.held - account.granted), format_size(returnable_));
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
    if (grant < account->granted || grant == account->loan.wanted ||
        grant >= account->granted + kLeastLoanIncrease) {
      unlent -= minus_or_zero(grant, account->outstanding());
      set_grant(*account, grant);
    }
  }
}

void LocalLoans::set_grant(Account& account, uint64_t bytes) {
  if (bytes == account.granted) {
    return;
  }
  account.loan.held = account.outstanding();  // Until its pager says otherwise.
  account.granted = bytes;
  if (account.loan.held > bytes) {
    account.due = std::min(account.due, clock_.now() + kLoanDeadline);
  }
  account.grant(bytes);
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
