#include "agent/reaper.h"

#include <spdlog/spdlog.h>

#include "os/limits.h"

namespace spillway {
namespace {

constexpr Duration kMessagePatience = 5s;
constexpr Duration kRestAfterFailure = 2s;
// A donor that stays away for longer deletes the slabs when it needs their room.
constexpr Duration kLongestBacklog = 7 * 24h;
constexpr size_t kMaxBacklog = 4096;
constexpr size_t kMaxCalls = 128;
constexpr size_t kCallsWhenShort = 4;  // Of descriptors.

}  // namespace

Reaper::Reaper(const Environment& env, BorrowerRecords& records, const ClusterSecrets& secrets)
    : env_(env),
      records_(records),
      secrets_(secrets),
      timer_(env.clock.new_timer([this] { send_some(); })) {}

void Reaper::release(const BorrowerRecords::Key& key, const Enrolment& dead) {
  if (dead.donors.empty()) {
    return records_.remove(key);
  }
  spdlog::info("borrower {} has exited; telling its {} donors", dead.name, dead.donors.size());
  const auto volume = std::make_shared<DeadVolume>(
      DeadVolume{key, dead.credential, env_.clock.now() + kLongestBacklog, dead.donors.size()});
  for (const Address& donor : dead.donors) {
    Backlog& backlog = backlogs_[donor];
    if (backlog.volumes.empty()) {
      ready_.push_back(donor);
    }
    backlog.volumes.push_back(volume);
  }
  timer_->set_soon();
}

void Reaper::send_some() {
  for (; !resting_.empty() && resting_.front().first <= env_.clock.now(); resting_.pop_front()) {
    ready_.push_back(resting_.front().second);
  }
  while (!ready_.empty()) {
    const size_t calls = backlogs_.size() - ready_.size() - resting_.size();
    if (calls >= kMaxCalls || (calls >= kCallsWhenShort && is_short_of_descriptors())) {
      break;
    }
    const Address donor = ready_.front();
    ready_.pop_front();
    Backlog& backlog = backlogs_.at(donor);
    backlog.message =
        ReleaseMessage::send(env_, secrets_, backlog.volumes.front()->credential, {donor},
                             kMessagePatience, [this, donor] { on_message_ended(donor); });
  }
  if (!resting_.empty()) {
    timer_->set_no_later_than(resting_.front().first);
  }
}

void Reaper::on_message_ended(Address donor) {
  Backlog& backlog = backlogs_.at(donor);
  const Instant now = env_.clock.now();
  const bool confirmed = std::exchange(backlog.message, nullptr)->is_confirmed();
  if (confirmed) {
    drop_first(backlog);
  }
  while (!confirmed && !backlog.volumes.empty() &&
         (backlog.volumes.size() > kMaxBacklog || now > backlog.volumes.front()->give_up_at)) {
    drop_first(backlog);
  }
  if (backlog.volumes.empty()) {
    backlogs_.erase(donor);
  } else if (confirmed) {
    ready_.push_back(donor);
  } else {
    resting_.emplace_back(now + kRestAfterFailure, donor);
  }
  timer_->set_soon();
}

void Reaper::drop_first(Backlog& backlog) {
  if (DeadVolume& volume = *backlog.volumes.front(); --volume.donors_left == 0) {
    records_.remove(volume.key);
  }
  backlog.volumes.pop_front();
}

}  // namespace spillway
