#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "agent/return_gauge.h"
#include "control/messages.h"

namespace spillway {

// Shares the memory that a host can spare among its own containers, which may keep that much
// resident beyond their limits. Each gets what it wants, or else an equal share. Memory that has
// been called back from one is not granted to another until the monitor has said that it is back.
//
// No more is lent than the host's own disk could take within the deadline, since it may be that no
// donor has room, or answers, when the loans are called.
class LocalLoans {
 public:
  struct Settings {
    // `lend_locally`. A job that fits its loan is not paged: the engines ran at 0.99 to 1.05 times
    // their unconstrained time, against about 1.5 when paged. Off because a loan can come back
    // later than 2 s. Turn it on where hosts have idle memory and quick disks of their own. See
    // journal/local-loans.md.
    uint64_t limit = 0;
    // Bytes a second that this host can page out to local disk. Zero to measure it, which
    // is the default because too high a figure makes loans late. Setting it allows larger loans, by
    // how much was not measured; do so for a disk whose rate is guaranteed. See
    // journal/local-loans.md.
    uint64_t return_rate = 0;
    // What the swap areas are given.
    SystemOptions system;
    uint64_t slab_size = kDefaultSlabSize;
  };

  enum class Id : uint64_t {};
  // Must not call back.
  using Grant = std::function<void(const LoanGrant&)>;
  // Given how much became free. It fails if a loan is still not back long after the deadline.
  using Returned = std::function<void(const Result<uint64_t>& freed)>;

  LocalLoans(EventLoop& loop, const Settings& settings);

  // What the monitor has said of a container, and how to answer until forget().
  void note(Id id, std::string name, const LocalLoan& loan, Grant grant);
  void forget(Id id);

  // The most that the host can spare for all loans together. At first, nothing.
  void set_affordable(uint64_t bytes);
  // The host's donor writes to the same disk when it reclaims. Call it several times a second.
  void note_donor(uint64_t unsaved_bytes, bool reclaiming);
  // Keeps the loans to what the disk has room for now. Call it as often.
  void check_disk_room();
  // Where called loans leave by way of swap, they are kept to the room that this gives, too.
  void bound_by_swap(std::function<uint64_t()> room) { read_swap_room_ = std::move(room); }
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
    bool awaits_share = false;     // Others have yet to give a part of it back.
    bool overdue = false;
    bool call_is_open = false;
    bool must_be_told = false;

    uint64_t outstanding() const { return std::max(loan.held, granted); }
    bool is_returning() const { return loan.held > granted && !overdue; }
  };

  struct Reclaim {
    uint64_t used_before;
    Instant give_up_at;
    Returned done;
  };

  uint64_t pool() const { return std::min({allowed_, returnable(), affordable_}); }
  uint64_t return_rate() const;
  uint64_t disk_budget() const;  // What the disk can take of loans within the deadline.
  uint64_t returnable() const;
  Duration time_for_donors() const;
  void review();
  bool is_any_returning() const;
  void send_grants();
  void review_gauge();
  void check_deadline(Account& account);
  void share();
  void set_grant(Account& account, uint64_t bytes);
  void finish_reclaims();

  Clock& clock_;
  const Settings settings_;
  uint64_t allowed_ = 0;  // By the operator.
  uint64_t late_divisor_ = 1;
  uint64_t disk_room_ = UINT64_MAX;
  std::function<uint64_t()> read_swap_room_;
  uint64_t swap_room_ = UINT64_MAX;
  uint64_t donor_unsaved_ = 0;  // The most lately.
  bool donor_reclaiming_ = false;
  uint64_t affordable_ = 0;
  uint64_t late_returns_ = 0;
  std::map<Id, Account> accounts_;
  std::list<Reclaim> reclaims_;
  std::unique_ptr<Timer> review_;
  std::optional<ReturnGauge> gauge_;  // Only if the rate is measured.
};

}  // namespace spillway
