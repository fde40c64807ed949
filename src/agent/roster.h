#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "agent/local_loans.h"
#include "agent/reaper.h"
#include "control/control_channel.h"
#include "os/file.h"

namespace spillway {

// This host's own borrowers. It keeps them supplied with the terms, shares the host's repair
// bandwidth among them, and asks them for their figures when somebody wants to know.
class Roster {
 public:
  using Surveyed = std::function<void(const std::vector<BorrowerStatus>&)>;

  // `count_file` tells the next agent how many borrowers there were. Its first survey waits a
  // moment for them, since a host that showed none would seem to have nothing degraded.
  Roster(EventLoop& loop, const Environment& env, LocalLoans& loans, Path count_file);

  // Must come before the first admit().
  void set_terms(Terms terms);
  const Terms& terms() const { return terms_; }

  // Takes over the channel of a process that has sent a BorrowRequest.
  void admit(std::unique_ptr<ControlChannel> channel, pid_t pid);

  // Calls `done`, later, with figures no older than this call, from all who answer promptly.
  void survey(Surveyed done);
  // The counters of all borrowers so far, as last heard.
  const VolumeStats& totals() const { return totals_; }

 private:
  // kOverdue is not asked again, nor waited for, until it has answered.
  enum class Question : uint8_t { kNone, kAsked, kOverdue };

  struct Member {
    std::unique_ptr<ControlChannel> channel;
    pid_t pid;
    uint64_t terms_version;
    LocalLoans::Id id;
    std::optional<Enrolment> enrolment;
    VolumeStats stats;
    LocalLoan loan;
    Question question = Question::kNone;
    uint64_t repair_share = 0;
  };
  using Members = std::list<Member>;

  void receive(Members::iterator member, Result<Message> message);
  void count(Member& member, const VolumeStats& stats);
  void dismiss(Members::iterator member, const Error& why);
  void send_new_terms(Member& member);
  void note_count();
  void stop_expecting();
  void share_repair();
  void start_survey();
  void settle_question(Member& member);
  void finish_survey();

  Clock& clock_;
  LocalLoans& loans_;
  Path count_file_;
  Reaper reaper_;
  Terms terms_;
  std::string encoded_terms_;
  uint64_t terms_version_ = 0;
  Members members_;
  uint64_t admitted_ = 0;
  VolumeStats totals_;
  std::unique_ptr<Timer> reshare_;

  std::vector<Surveyed> awaiting_this_survey_;
  std::vector<Surveyed> awaiting_next_survey_;
  size_t unanswered_ = 0;
  std::unique_ptr<Timer> survey_end_;

  size_t expected_ = 0;  // Borrowers of the last agent, until they are back or overdue.
  std::unique_ptr<Timer> return_deadline_;
};

}  // namespace spillway
