#include "agent/roster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "control/figures.h"
#include "control/lasting_volumes.h"
#include "protocol/handshake.h"

namespace spillway {
namespace {

// A borrower waits for most of this for a donor that has just gone silent. One that has lost
// its agent calls again four times a second.
constexpr Duration kSurveyPatience = 1s;
constexpr Duration kAbsenceCheckInterval = 50ms;
constexpr Duration kRecordReviewInterval = 1s;
constexpr Duration kLongestWaitForNetwork = 1h;
// Borrowers come and degrade in crowds; one round of shares serves a whole crowd.
constexpr Duration kReshareDelay = 50ms;

// Returns whether any was new.
bool add_donors(std::vector<Address>& donors, const std::vector<Address>& more) {
  const size_t before = donors.size();
  donors.insert(donors.end(), more.begin(), more.end());
  std::ranges::sort(donors);
  donors.erase(std::unique(donors.begin(), donors.end()), donors.end());
  return donors.size() != before;
}

}  // namespace

// Whoever has connected may be a relay, whose exit says nothing of the borrower.
bool Roster::Member::caller_is_the_borrower() const {
  const Enrolment& said = record.enrolment;
  const ProcessIdentity& caller = record.process;
  const bool namespaces_are_known = !said.own_namespace.empty() && !callers_namespace.empty();
  const bool is_same_namespace =
      namespaces_are_known ? said.own_namespace == callers_namespace : said.own_pid == caller.pid;
  const bool starts_differ =
      said.own_start != 0 && caller.started != 0 && said.own_start != caller.started;
  return said.own_pid == 0 ||
         (said.own_pid == callers_own_pid && is_same_namespace && !starts_differ);
}

Roster::Roster(const Environment& env, BorrowerRecords& records)
    : clock_(env.clock),
      random_(env.random),
      records_(records),
      reaper_(env, records, terms_),
      reshare_(clock_.new_timer([this] { share_repair(); })),
      survey_end_(clock_.new_timer([this] { finish_survey(); })),
      absence_check_(clock_.new_timer([this] { check_absent(); })),
      record_review_(clock_.new_timer([this] { review_records(); })) {
  unclaimed_ = records.load();
  review_records();
}

void Roster::review_records() {
  const bool has_other_hardware = records_.follow_hardware();
  for (Member& member : members_) {
    BorrowerRecord& record = member.record;
    const bool lacks_address = record.own_address.empty() && !record.enrolment.donors.empty();
    // What an earlier boot has written is evidence, and stays as it is.
    if ((has_other_hardware || lacks_address) && record.enrolled &&
        (member.channel || record.process.is_from_this_boot())) {
      records_.claim(record);
      if (has_other_hardware || !record.own_address.empty()) {
        records_.save(member.key, record);
      }
    }
  }
  std::erase_if(unclaimed_, [this](const auto& entry) {
    const auto& [key, record] = entry;
    if (records_.is_foreign(record)) {
      return clock_.now() > started_ + kLongestWaitForNetwork;
    }
    records_.invite(record);
    members_.push_back({.key = key, .record = record, .may_have_more_donors = true});
    absence_check_->set_soon();
    return true;
  });
  records_.retry_failures();
  record_review_->set(clock_.now() + kRecordReviewInterval);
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
  if (member.channel && member.record.enrolled &&
      std::exchange(member.terms_version, terms_version_) != terms_version_) {
    member.channel->send_line(encoded_terms_);
  }
}

void Roster::admit(std::unique_ptr<ControlChannel> channel, pid_t pid) {
  const auto member = members_.insert(
      members_.end(), {.channel = std::move(channel),
                       .key = fmt::format("{}-{:016x}", pid, random_.draw<uint64_t>()),
                       .record = {.process = ProcessIdentity::of(pid)},
                       .terms_version = terms_version_});
  member->callers_own_pid = member->record.process.own_pid();
  member->callers_namespace = member->record.process.pid_namespace();
  // With the terms it can page out, whether or not this agent lives to hear its enrolment.
  if (member->record.process.is_in_sight()) {
    records_.save_until_reboot(member->key, member->record);
  }
  member->channel->set_receiver(
      [this, member](Result<Message> message) { receive(member, std::move(message)); });
  member->channel->send_line(encoded_terms_);
}

void Roster::receive(Members::iterator member, Result<Message> message) {
  if (!message) {
    dismiss(member, message.error());
  } else if (auto* enrolment = std::get_if<Enrolment>(&*message)) {
    enrol(member, std::move(*enrolment));
  } else if (const auto* stats = std::get_if<VolumeStats>(&*message)) {
    count(*member, *stats);
    settle_question(*member);
  } else if (std::holds_alternative<LocalLoan>(*message) && member->record.enrolled) {
    // From a borrower that has outlived the upgrade of its agent. It is granted nothing.
  } else {
    dismiss(member, failure("unexpected message"));
  }
}

void Roster::enrol(Members::iterator member, Enrolment enrolment) {
  BorrowerRecord& record = member->record;
  const bool is_new = !std::exchange(record.enrolled, true);
  const bool has_new_donors = add_donors(record.enrolment.donors, enrolment.donors);
  enrolment.donors = std::move(record.enrolment.donors);
  record.enrolment = std::move(enrolment);
  if (is_new) {
    if (const Path& marker = record.enrolment.marker; !marker.empty() && !is_marker_gone(marker)) {
      reaper_.spare(record.enrolment);
    }
    record.disk_lock = records_.disk_lock_of(record.enrolment);
    if (!member->caller_is_the_borrower()) {
      record.process.pid = 0;  // It is out of sight, so only its locks can tell of its death.
    }
  }
  if (is_new || has_new_donors || record.enrolment.closed) {
    records_.claim(record);
    records_.save(member->key, record);
  }
  for (auto next = members_.begin(); is_new && next != members_.end();) {
    const auto other = next++;
    const BorrowerRecord& known = other->record;
    if (other != member &&
        (known.enrolled ? known.enrolment.credential == record.enrolment.credential
                        : !other->channel && known.process == record.process)) {
      take_over(member, other);
    }
  }
  if (is_new) {  // It pages nothing out until it has heard this.
    member->repair_share = terms_.repair_rate / members_.size();
    member->channel->send(RepairShare{member->repair_share});
  }
  send_new_terms(*member);
  reshare_->set_no_later_than(clock_.now() + kReshareDelay);
}

void Roster::take_over(Members::iterator member, Members::iterator absent) {
  // While the network is down, only the earlier record knows this host's address.
  const bool lacks_address = member->record.own_address.empty();
  if (lacks_address) {
    member->record.own_address = absent->record.own_address;
  }
  if (add_donors(member->record.enrolment.donors, absent->record.enrolment.donors) ||
      lacks_address) {
    records_.claim(member->record);
    records_.save(member->key, member->record);
  }
  member->missed_survey = absent->question == Question::kOverdue || absent->missed_survey;
  if (absent->question == Question::kAsked) {
    member->question = std::exchange(absent->question, Question::kNone);
    member->channel->send(StatsRequest{});
  }
  records_.remove(absent->key);
  remove(absent);
}

// A borrower's own log may go where the host's operator never sees it.
void Roster::count(Member& member, const VolumeStats& stats) {
  if (member.record.enrolled) {
    add_growth(totals_, member.stats, stats);
    if (member.stats.pages_lost == 0 && stats.pages_lost != 0) {
      spdlog::error(
          "borrower {} (process {}) needed pages that were lost, so its job has probably failed "
          "and must be run again; its own log names the donors that failed",
          member.record.enrolment.name, member.record.process.pid);
    }
  }
  member.stats = stats;
}

// Hanging up proves nothing, and a release message for a living volume would destroy its pages.
void Roster::dismiss(Members::iterator member, const Error& why) {
  if (why.code != ECONNRESET) {
    spdlog::warn("dropping the borrower with process id {}: {}", member->record.process.pid,
                 why.message);
  }
  if (!member->record.enrolled) {
    records_.remove(member->key);
    return remove(member);
  }
  member->may_have_more_donors = member->channel->has_fallen_behind();
  member->channel.reset();
  absence_check_->set_soon();
  reshare_->set_no_later_than(clock_.now() + kReshareDelay);
}

void Roster::check_absent() {
  for (auto next = members_.begin(); next != members_.end();) {
    const auto member = next++;
    if (member->channel) {
      continue;
    }
    if (records_.is_foreign(member->record)) {
      unclaimed_.emplace(member->key, member->record);
      remove(member);
    } else if (const std::optional<Death> death = records_.death_of(member->record)) {
      reap(member, *death);
    } else {
      absence_check_->set_no_later_than(clock_.now() + kAbsenceCheckInterval);
    }
  }
}

void Roster::reap(Members::iterator dead, Death death) {
  BorrowerRecord& record = dead->record;
  const std::vector<Address> known_donors = record.enrolment.donors;
  if (record.enrolled && !std::exchange(record.exited, true)) {
    // Donors that the record lacks will ask, but in FIPS mode no answer can be signed. Another
    // process may have revived the volume, and died before it could enrol.
    if (is_in_fips_mode() && (dead->may_have_more_donors ||
                              (!record.enrolment.marker.empty() && !record.enrolment.closed))) {
      std::vector<Address> peers(terms_.candidates.size());
      std::ranges::transform(terms_.candidates, peers.begin(), &Candidate::address);
      add_donors(record.enrolment.donors, peers);
    }
    if (death == Death::kKnown) {  // Or this host's identity would pass for evidence next time.
      records_.save_until_reboot(dead->key, record);
    }
  }
  reaper_.release(dead->key, record.enrolment, death, known_donors);
  remove(dead);
}

void Roster::remove(Members::iterator member) {
  settle_question(*member);
  members_.erase(member);
  reshare_->set_no_later_than(clock_.now() + kReshareDelay);
}

// Those who are repairing split the rate. The others hold a share that would be fair if all began
// at once, as they do when a rack dies.
void Roster::share_repair() {
  const uint64_t repairing = std::ranges::count_if(members_, [](const Member& member) {
    return member.channel && member.record.enrolment.repairing;
  });
  for (Member& member : members_) {
    if (!member.channel || !member.record.enrolled) {
      continue;
    }
    const uint64_t share =
        terms_.repair_rate / (member.record.enrolment.repairing ? repairing : members_.size());
    if (std::exchange(member.repair_share, share) != share) {
      member.channel->send(RepairShare{share});
    }
  }
}

void Roster::send_to(const Path& state_folder, const Message& message) {
  for (const Member& member : members_) {
    if (member.channel && member.record.enrolment.marker.parent_path() == state_folder) {
      member.channel->send(message);
    }
  }
}

bool Roster::lists(VolumeId volume) const {
  return records_.is_in_use(volume) ||
         std::ranges::any_of(members_, [volume](const Member& member) {
           return member.record.enrolled &&
                  volume_id_for(member.record.enrolment.credential) == volume;
         });
}

WhoseAnswer Roster::answer_whose(VolumeId volume) const {
  if (lists(volume)) {
    return {WhoseAnswer::Verdict::kWillCall};
  }
  const std::optional<VolumeCredential> dead = records_.credential_if_dead(volume);
  return dead ? WhoseAnswer{WhoseAnswer::Verdict::kReleased,
                            SignedRelease::by(volume_key_for(*dead))}
              : WhoseAnswer();
}

void Roster::survey(Surveyed done) {
  awaiting_next_survey_.push_back(std::move(done));
  start_survey();
}

void Roster::start_survey() {
  if (survey_end_->is_set() || awaiting_next_survey_.empty()) {
    return;
  }
  awaiting_this_survey_ = std::exchange(awaiting_next_survey_, {});
  for (Member& member : members_) {
    member.missed_survey = member.question == Question::kOverdue;
    if (member.is_listed() && member.question == Question::kNone) {
      member.question = Question::kAsked;
      ++unanswered_;
      if (member.channel) {
        member.channel->send(StatsRequest{});
      }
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
  check_absent();
  survey_end_->cancel();
  std::vector<BorrowerStatus> borrowers;
  for (Member& member : members_) {
    if (member.question == Question::kAsked) {
      member.question = Question::kOverdue;
    }
    if (member.is_listed()) {
      const Enrolment& enrolment = member.record.enrolment;
      borrowers.push_back({.pid = member.record.process.pid,
                           .name = enrolment.name,
                           .id = volume_id_for(enrolment.credential),
                           .protection = enrolment.protection.to_string(),
                           .responsive = member.channel && member.question == Question::kNone &&
                                         !member.missed_survey,
                           .awaits_revival = !member.channel && !enrolment.marker.empty() &&
                                             member.record.process.has_exited(),
                           .volume = member.stats});
      // Nobody knows then whether its copies are still there, nor even how many pages it has.
      if (!borrowers.back().responsive && (!member.channel || !enrolment.donors.empty())) {
        borrowers.back().volume.degraded_bytes = std::max(member.stats.remote_bytes, kPageSize);
        borrowers.back().volume.crowded_bytes = 0;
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
