#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "control/messages.h"
#include "env/clock.h"

namespace spillway {

// Shares the memory that a host can spare among its own containers, which may keep that much
// resident beyond their limits. Each gets what it wants, or else an equal share. Memory that has
// been called back from one is not granted to another until its pager has said that it is back.
class LocalLoans {
 public:
  struct Settings {
    uint64_t limit = 0;
    uint64_t return_rate = 512 * kMiB;  // Bytes a second that this host's pagers can page out.
  };

  enum class Id : uint64_t {};
  // Must not call back.
  using Grant = std::function<void(uint64_t bytes)>;
  // Given how much became free. It fails if a loan is still not back long after the deadline.
  using Returned = std::function<void(const Result<uint64_t>& freed)>;

  LocalLoans(Clock& clock, const Settings& settings);

  // What a container's pager has said, and how to reach it until forget().
  void note(Id id, std::string name, const LocalLoan& loan, Grant grant);
  void forget(Id id);

  // The most that the host can spare for all loans together. At first, nothing.
  void set_affordable(uint64_t bytes);
  // Takes back that much of what is in use, and lends no more than the rest until resume().
  void reclaim(uint64_t bytes, Returned done);
  void resume();

  LocalLoanStats stats() const;

 private:
  struct Account {
    std::string name;
    Grant grant;
    LocalLoan loan;
    uint64_t granted = 0;
    Instant due = Instant::max();  // While it holds more than it is granted.
    bool overdue = false;

    uint64_t outstanding() const { return std::max(loan.held, granted); }
  };

  struct Reclaim {
    uint64_t used_before;
    Instant give_up_at;
    Returned done;
  };

  uint64_t pool() const { return std::min({allowed_, returnable_, affordable_}); }
  void review();
  void check_deadline(Account& account);
  void share();
  void set_grant(Account& account, uint64_t bytes);
  void finish_reclaims();

  Clock& clock_;
  const Settings settings_;
  uint64_t allowed_ = 0;     // By the operator.
  uint64_t returnable_ = 0;  // In time.
  uint64_t affordable_ = 0;
  uint64_t late_returns_ = 0;
  std::map<Id, Account> accounts_;
  std::list<Reclaim> reclaims_;
  std::unique_ptr<Timer> review_;
};

}  // namespace spillway
