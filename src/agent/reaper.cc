#include "agent/reaper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "os/limits.h"
#include "protocol/handshake.h"

namespace spillway {
namespace {

constexpr Duration kMessagePatience = 5s;
constexpr Duration kRestAfterFailure = 2s;
// A donor that stays away for longer keeps the slabs until `spillway forget`.
constexpr Duration kLongestBacklog = 7 * 24h;
constexpr size_t kMaxBacklog = 4096;
// A message that a donor wants again is repeated after a part of its age, within these bounds.
constexpr int kAgeDivisor = 4;
constexpr Duration kSoonestRepeat = 250ms;
constexpr Duration kLatestRepeat = 5min;
constexpr size_t kMaxRepeats = 16 * kMaxBacklog;
constexpr size_t kMaxCalls = 128;
constexpr size_t kCallsWhenShort = 4;  // Of descriptors.

}  // namespace

Reaper::Reaper(const Environment& env, BorrowerRecords& records, const Terms& terms)
    : env_(env),
      records_(records),
      terms_(terms),
      timer_(env.clock.new_timer([this] { send_some(); })) {}

void Reaper::release(const BorrowerRecords::Key& key, const Enrolment& dead, Death death,
                     const std::vector<Address>& known) {
  if (death == Death::kKnown && dead.credential != VolumeCredential{}) {
    records_.save_death(key, dead);
  }
  if (dead.donors.empty()) {
    return records_.remove(key);
  }
  spdlog::info("borrower {} {}; telling its {} donors", dead.name,
               death == Death::kKnown ? "has exited" : "seems to have died in a reboot",
               dead.donors.size());
  const DeathReport report{
      death, env_.random.draw<uint32_t>(), &terms_.candidates,
      death == Death::kKnown ? PublicKey{} : volume_key_for(dead.credential).public_key()};
  const auto volume = std::make_shared<DeadVolume>(
      DeadVolume{key, dead.credential, report, env_.clock.now(), dead.donors.size()});
  for (const Address& donor : dead.donors) {
    enqueue(donor, volume);
  }
  const std::set<Address> first(known.begin(), known.end());
  std::ranges::stable_partition(ready_,
                                [&](const Address& donor) { return first.contains(donor); });
  timer_->set_soon();
}

void Reaper::spare(const Enrolment& living) {
  std::set<BorrowerRecords::Key> keys;
  const auto is_it = [&](const std::shared_ptr<DeadVolume>& volume) {
    if (volume->credential == living.credential) {
      keys.insert(volume->key);
    }
    return volume->credential == living.credential;
  };
  std::erase_if(to_repeat_, [&](const auto& entry) { return is_it(entry.second.second); });
  for (auto& [donor, backlog] : backlogs_) {
    if (backlog.message && is_it(backlog.volumes.front())) {
      backlog.message.reset();
      ready_.push_back(donor);
    }
    std::erase_if(backlog.volumes, is_it);
  }
  std::erase_if(backlogs_, [](const auto& entry) { return entry.second.volumes.empty(); });
  std::erase_if(ready_, [this](const Address& donor) { return !backlogs_.contains(donor); });
  std::erase_if(resting_, [this](const auto& entry) { return !backlogs_.contains(entry.second); });
  for (const BorrowerRecords::Key& key : keys) {
    records_.remove(key);
  }
  records_.remove_death(living.credential);
  timer_->set_soon();
}

void Reaper::repeat_reports_of(const PublicKey& volume) {
  std::erase_if(to_repeat_, [&](const auto& entry) {
    const auto& [donor, dead] = entry.second;
    const bool is_it = dead->report.death != Death::kKnown && dead->report.key == volume;
    if (is_it) {
      enqueue(donor, dead);
      timer_->set_soon();
    }
    return is_it;
  });
}

std::vector<SignedRelease> Reaper::sign_releases(const std::vector<VolumeId>& volumes) const {
  std::set<VolumeCredential> dead;
  for (const auto& [donor, backlog] : backlogs_) {
    for (const auto& volume : backlog.volumes) {
      dead.insert(volume->credential);
    }
  }
  for (const auto& [time, repeat] : to_repeat_) {
    dead.insert(repeat.second->credential);
  }
  for (const VolumeId volume : volumes) {
    if (const std::optional<VolumeCredential> known = records_.credential_if_dead(volume)) {
      dead.insert(*known);
    }
  }
  std::vector<SignedRelease> releases;
  for (const VolumeCredential& credential : dead) {
    if (!is_in_fips_mode() && std::ranges::count(volumes, volume_id_for(credential)) != 0) {
      releases.push_back(SignedRelease::by(volume_key_for(credential)));
    }
  }
  return releases;
}

void Reaper::enqueue(const Address& donor, std::shared_ptr<DeadVolume> volume) {
  Backlog& backlog = backlogs_[donor];
  if (backlog.volumes.empty()) {
    ready_.push_back(donor);
  }
  backlog.volumes.push_back(std::move(volume));
}

void Reaper::send_some() {
  while (!to_repeat_.empty() && to_repeat_.begin()->first <= env_.clock.now()) {
    const auto due = to_repeat_.extract(to_repeat_.begin());
    enqueue(due.mapped().first, due.mapped().second);
  }
  const Instant now = env_.clock.now();
  const auto one_has_rested = [&] { return !resting_.empty() && resting_.front().first <= now; };
  while (!ready_.empty() || one_has_rested()) {
    const size_t calls = backlogs_.size() - ready_.size() - resting_.size();
    if (calls >= kMaxCalls || (calls >= kCallsWhenShort && is_short_of_descriptors())) {
      break;
    }
    const Address donor = ready_.empty() ? resting_.front().second : ready_.front();
    ready_.empty() ? resting_.pop_front() : ready_.pop_front();
    Backlog& backlog = backlogs_.at(donor);
    const DeadVolume& volume = *backlog.volumes.front();
    backlog.message = ReleaseMessage::send(
        env_, terms_.secrets, volume.credential, {donor}, kMessagePatience,
        [this, donor] { on_message_ended(donor); }, volume.report);
  }
  if (!to_repeat_.empty()) {
    timer_->set_no_later_than(to_repeat_.begin()->first);
  }
  if (!resting_.empty() && !one_has_rested()) {
    timer_->set_no_later_than(resting_.front().first);
  }
}

void Reaper::on_message_ended(Address donor) {
  Backlog& backlog = backlogs_.at(donor);
  const Instant now = env_.clock.now();
  const std::unique_ptr<ReleaseMessage> message = std::move(backlog.message);
  const bool confirmed = message->is_confirmed();
  const auto age = [&] { return now - backlog.volumes.front()->noticed_at; };
  // Donors keep the slabs of a volume that is not known to be dead, and forget the report in a
  // restart.
  const bool may_repeat =
      age() < kLongestBacklog || backlog.volumes.front()->report.death != Death::kKnown;
  if (message->is_wanted_again() && may_repeat && to_repeat_.size() < kMaxRepeats) {
    to_repeat_.emplace(now + std::clamp(age() / kAgeDivisor, kSoonestRepeat, kLatestRepeat),
                       std::pair(donor, backlog.volumes.front()));
    backlog.volumes.pop_front();
  } else if (confirmed) {
    drop_first(backlog);
  }
  while (!confirmed && !backlog.volumes.empty() &&
         (backlog.volumes.size() > kMaxBacklog || age() > kLongestBacklog)) {
    drop_first(backlog);
  }
  if (backlog.volumes.empty()) {
    backlogs_.erase(donor);
  } else if (confirmed) {
    ready_.push_front(donor);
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
