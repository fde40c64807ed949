#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "agent/reaper.h"
#include "control/control_channel.h"
#include "os/file.h"
#include "protocol/peer_messages.h"

namespace spillway {

// This host's own borrowers. It keeps them supplied with the terms, shares the host's repair
// bandwidth among them, and asks them for their figures when somebody wants to know.
//
// A borrower stays on it until its process is seen to have exited, also if it hangs up, or has yet
// to return from an earlier agent. Meanwhile it is absent: it counts as degraded. One with a state
// folder also stays until that is deleted, or another process enrols with its volume.
class Roster {
 public:
  using Surveyed = std::function<void(const std::vector<BorrowerStatus>&)>;

  Roster(const Environment& env, BorrowerRecords& records);

  // Must come before the first admit().
  void set_terms(Terms terms);
  const Terms& terms() const { return terms_; }

  // Takes over the channel of a process that has sent a BorrowRequest.
  void admit(std::unique_ptr<ControlChannel> channel, pid_t pid);

  // To the borrower whose volume's state is in this folder, if it is connected.
  void send_to(const Path& state_folder, const Message& message);

  // Or that it sees to be in use on this host, though it has not been told of it.
  bool lists(VolumeId volume) const;
  // For a donor that holds slabs of the volume, and does not hear it.
  WhoseAnswer answer_whose(VolumeId volume) const;
  Reaper& reaper() { return reaper_; }

  // Calls `done`, later, with figures no older than this call, from all who answer promptly.
  void survey(Surveyed done);
  // The counters of all borrowers so far, as last heard.
  const VolumeStats& totals() const { return totals_; }

 private:
  // kOverdue is not asked again, nor waited for, until it has answered.
  enum class Question : uint8_t { kNone, kAsked, kOverdue };

  struct Member {
    std::unique_ptr<ControlChannel> channel;  // None while it is absent.
    BorrowerRecords::Key key;
    BorrowerRecord record;
    pid_t callers_own_pid = 0;
    std::string callers_namespace;
    uint64_t terms_version = 0;
    bool may_have_more_donors = false;  // Than its record names.
    VolumeStats stats;
    Question question = Question::kNone;
    bool missed_survey = false;  // It was not asked this time, so whatever it says may be old.
    uint64_t repair_share = 0;

    bool caller_is_the_borrower() const;
    bool is_listed() const { return record.enrolled || !channel; }
  };
  using Members = std::list<Member>;

  void receive(Members::iterator member, Result<Message> message);
  void enrol(Members::iterator member, Enrolment enrolment);
  void take_over(Members::iterator member, Members::iterator absent);
  void count(Member& member, const VolumeStats& stats);
  void dismiss(Members::iterator member, const Error& why);
  void send_new_terms(Member& member);
  void check_absent();
  void review_records();
  void reap(Members::iterator dead, Death death);
  void remove(Members::iterator member);
  void share_repair();
  void start_survey();
  void settle_question(Member& member);
  void finish_survey();

  Clock& clock_;
  Random& random_;
  BorrowerRecords& records_;
  Terms terms_;
  Reaper reaper_;
  std::string encoded_terms_;
  uint64_t terms_version_ = 0;
  Members members_;
  // Records that are foreign so far. While the network comes up, this host's address may change.
  std::map<BorrowerRecords::Key, BorrowerRecord> unclaimed_;
  const Instant started_ = clock_.now();
  VolumeStats totals_;
  std::unique_ptr<Timer> reshare_;

  std::vector<Surveyed> awaiting_this_survey_;
  std::vector<Surveyed> awaiting_next_survey_;
  size_t unanswered_ = 0;
  std::unique_ptr<Timer> survey_end_;
  std::unique_ptr<Timer> absence_check_;
  std::unique_ptr<Timer> record_review_;
};

}  // namespace spillway
