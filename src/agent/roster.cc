#include "agent/roster.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "control/figures.h"

namespace spillway {
namespace {

// A borrower waits for most of this for a donor that has just gone silent.
constexpr Duration kSurveyPatience = 1s;
// Borrowers that have lost their agent call again four times a second.
constexpr Duration kTimeToReturn = 1s;
// Borrowers come and degrade in crowds; one round of shares serves a whole crowd.
constexpr Duration kReshareDelay = 50ms;

}  // namespace

Roster::Roster(EventLoop& loop, const Environment& env, LocalLoans& loans, Path count_file)
    : clock_(loop),
      loans_(loans),
      count_file_(std::move(count_file)),
      reaper_(loop, env),
      reshare_(loop.new_timer([this] { share_repair(); })),
      survey_end_(loop.new_timer([this] { finish_survey(); })),
      return_deadline_(loop.new_timer([this] { stop_expecting(); })) {
  if (const Result<std::string> text = read_file(count_file_)) {
    std::istringstream(*text) >> expected_;
  }
  if (expected_ > 0) {
    return_deadline_->set(clock_.now() + kTimeToReturn);
  }
}

void Roster::note_count() {
  const size_t count =
      std::ranges::count_if(members_, [](const Member& member) { return !!member.enrolment; });
  if (count < expected_) {
    return;
  }
  expected_ = 0;
  return_deadline_->cancel();
  // In place, because truncating or replacing a file may wait for the disk.
  const std::string text = fmt::format("{:<10}\n", count);
  if (const Result<Fd> file = open_file(count_file_, O_WRONLY | O_CREAT | O_NOFOLLOW)) {
    std::ignore = ::write(file->get(), text.data(), text.size());
  }
  start_survey();
}

void Roster::stop_expecting() {
  expected_ = 0;
  note_count();
}

void Roster::set_terms(Terms terms) {
  terms_ = std::move(terms);
  encoded_terms_ = encode_message(terms_);
  ++terms_version_;
  for (Member& member : members_) {
    send_new_terms(member);
  }
}

// Until it has enrolled, a borrower is blocked on one answer and must hear nothing else.
void Roster::send_new_terms(Member& member) {
  if (member.enrolment && std::exchange(member.terms_version, terms_version_) != terms_version_) {
    member.channel->send_line(encoded_terms_);
  }
}

void Roster::admit(std::unique_ptr<ControlChannel> channel, pid_t pid) {
  const auto member = members_.insert(
      members_.end(), {std::move(channel), pid, terms_version_, LocalLoans::Id{admitted_++}});
  member->channel->set_receiver(
      [this, member](Result<Message> message) { receive(member, std::move(message)); });
  member->channel->send_line(encoded_terms_);
}

void Roster::receive(Members::iterator member, Result<Message> message) {
  if (!message) {
    dismiss(member, message.error());
  } else if (auto* enrolment = std::get_if<Enrolment>(&*message)) {
    const bool is_new = !std::exchange(member->enrolment, std::move(*enrolment));
    send_new_terms(*member);
    if (is_new) {
      note_count();
    }
    reshare_->set_no_later_than(clock_.now() + kReshareDelay);
  } else if (const auto* stats = std::get_if<VolumeStats>(&*message)) {
    count(*member, *stats);
    settle_question(*member);
  } else if (const auto* loan = std::get_if<LocalLoan>(&*message); loan && member->enrolment) {
    member->loan = *loan;
    loans_.note(member->id, fmt::format("{} (process {})", member->enrolment->name, member->pid),
                *loan, [member](const LoanGrant& grant) { member->channel->send(grant); });
  } else {
    dismiss(member, failure("unexpected message"));
  }
}

// A pager's own log goes wherever its job's does, which the host's operator may never see.
void Roster::count(Member& member, const VolumeStats& stats) {
  if (member.enrolment) {
    add_growth(totals_, member.stats, stats);
    if (member.stats.pages_lost == 0 && stats.pages_lost != 0) {
      spdlog::error(
          "borrower {} (process {}) needed pages that were lost, so its job has probably failed "
          "and must be run again; its own log names the donors that failed",
          member.enrolment->name, member.pid);
    }
  }
  member.stats = stats;
}

void Roster::dismiss(Members::iterator member, const Error& why) {
  if (why.code != ECONNRESET) {
    spdlog::warn("dropping the borrower with process id {}: {}", member->pid, why.message);
  } else if (member->enrolment) {
    reaper_.watch_for_exit(member->pid, *std::move(member->enrolment), terms_.secrets);
  }
  settle_question(*member);
  loans_.forget(member->id);
  members_.erase(member);
  note_count();
  reshare_->set_no_later_than(clock_.now() + kReshareDelay);
}

// Those who are repairing split the rate. The others hold a share that would be fair if all began
// at once, as they do when a rack dies.
void Roster::share_repair() {
  const uint64_t repairing = std::ranges::count_if(members_, [](const Member& member) {
    return member.enrolment && member.enrolment->repairing;
  });
  for (Member& member : members_) {
    if (!member.enrolment) {
      continue;
    }
    const uint64_t share =
        terms_.repair_rate / (member.enrolment->repairing ? repairing : members_.size());
    if (std::exchange(member.repair_share, share) != share) {
      member.channel->send(RepairShare{share});
    }
  }
}

void Roster::survey(Surveyed done) {
  awaiting_next_survey_.push_back(std::move(done));
  start_survey();
}

void Roster::start_survey() {
  if (expected_ > 0 || survey_end_->is_set() || awaiting_next_survey_.empty()) {
    return;
  }
  awaiting_this_survey_ = std::exchange(awaiting_next_survey_, {});
  for (Member& member : members_) {
    if (member.enrolment && member.question == Question::kNone) {
      member.question = Question::kAsked;
      member.channel->send(StatsRequest{});
      ++unanswered_;
    }
  }
  survey_end_->set(clock_.now() + (unanswered_ == 0 ? 0s : kSurveyPatience));
}

void Roster::settle_question(Member& member) {
  if (std::exchange(member.question, Question::kNone) == Question::kAsked && --unanswered_ == 0) {
    survey_end_->set_soon();
  }
}

void Roster::finish_survey() {
  std::vector<BorrowerStatus> borrowers;
  for (Member& member : members_) {
    if (member.question == Question::kAsked) {
      member.question = Question::kOverdue;
    }
    if (member.enrolment) {
      borrowers.push_back({.pid = member.pid,
                           .name = member.enrolment->name,
                           .pod = member.enrolment->pod,
                           .protection = member.enrolment->protection.to_string(),
                           .responsive = member.question == Question::kNone,
                           .volume = member.stats,
                           .loan = member.loan});
      // Nobody knows then whether its copies are still there, nor even how many pages it has.
      if (!borrowers.back().responsive && !member.enrolment->donors.empty()) {
        borrowers.back().volume.degraded_bytes = std::max(member.stats.remote_bytes, kPageSize);
      }
    }
  }
  unanswered_ = 0;
  for (const Surveyed& done : std::exchange(awaiting_this_survey_, {})) {
    done(borrowers);
  }
  start_survey();
}

}  // namespace spillway
