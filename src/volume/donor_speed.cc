#include "volume/donor_speed.h"

#include <algorithm>
#include <utility>

namespace spillway {
namespace {

using Seconds = std::chrono::duration<double>;

// To read another copy costs nothing, so little proof is asked for. To write elsewhere costs a new
// stripe. All members get the same writes, so a short memory shows what they have suffered alike.
constexpr ServiceTime::Rules kReadRules{1024, 2, 10ms, 10s};
constexpr ServiceTime::Rules kWriteRules{8, 3, 250ms, 40ms};
constexpr double kForgivenShareOfTime = 1.0 / 16;
// So many pages take about as long as a round trip.
constexpr double kPagesPerRoundTrip = 16;
// A read waits behind the writes that were sent before it, which is no fault of the donor's.
constexpr Duration kTimePerPageAhead = 2us;

constexpr Duration kRememberSpeeds = 10s;
// Where no other donor has been read lately, one is assumed to be quick, so that it gets a try.
constexpr Duration kHopedForRead = 50us;

constexpr Duration kFirstPassOver = 100ms;
constexpr unsigned kStrikesToBeSlow = 5;  // After 1.5 s.
constexpr unsigned kMostStrikes = 8;      // After 12.7 s.
constexpr int kRatioToBeSlow = 4;
constexpr Duration kProbation = 2s;
constexpr Duration kAvoidSlowWriter = 10s;

}  // namespace

void RecentSpeeds::note(const Address& donor, Duration per_request, Instant now) {
  auto* const own = std::ranges::find(entries_.begin(), entries_.end() - 1, donor, &Entry::donor);
  std::shift_right(entries_.begin(), own + 1, 1);
  entries_.front() = {donor, per_request, now};
}

std::optional<Duration> RecentSpeeds::slowest_but(const Address& donor, Instant now) const {
  std::optional<Duration> slowest;
  for (const Entry& entry : entries_) {
    if (now < entry.at + kRememberSpeeds && entry.donor != donor) {
      slowest = std::max(slowest.value_or(Duration{}), entry.per_request);
    }
  }
  return slowest;
}

bool ServiceTime::note_answer(Instant began, Instant now, uint64_t pages,
                              std::optional<Duration> usual) {
  const Instant previous = std::exchange(last_answer_, now);
  const double took = Seconds(now - std::clamp(began, previous, now)).count();
  const double work = 1 + static_cast<double>(pages) / kPagesPerRoundTrip;
  for (Mean* mean : {&overall_, &on_trial_}) {
    mean->seconds += took - mean->seconds / rules_.answers_remembered;
    mean->work += work - mean->work / rules_.answers_remembered;
  }
  if (!usual) {
    return false;
  }
  const double excess = took - rules_.tolerated_ratio * work * Seconds(*usual).count();
  const double forgiven =
      kForgivenShareOfTime * (Seconds(now - previous).count() - std::max(excess, 0.0));
  const double lost = std::min(excess, Seconds(rules_.most_lost_at_once).count());
  seconds_lost_ = std::max(seconds_lost_ - forgiven, 0.0) + lost;
  if (seconds_lost_ < Seconds(rules_.tolerated_loss).count()) {
    return false;
  }
  seconds_lost_ = 0;
  return true;
}

Duration ServiceTime::Mean::get() const {
  return std::chrono::duration_cast<Duration>(Seconds(seconds / work));
}

DonorSpeed::DonorSpeed(const Clock& clock, Others& others, const Address& donor)
    : clock_(clock), others_(others), donor_(donor), reads_(kReadRules), writes_(kWriteRules) {}

void DonorSpeed::note_read(Instant sent_at, Instant now, uint64_t pages) {
  const Instant began =
      sent_at + kTimePerPageAhead * static_cast<int64_t>(std::exchange(pages_ahead_, 0));
  const std::optional<Duration> usual = others_.reads.slowest_but(donor_, now);
  const bool has_lost_time = reads_.note_answer(began, now, pages, usual.value_or(kHopedForRead));
  const Duration mean = reads_.mean_on_trial();
  others_.reads.note(donor_, std::max(mean, reads_.mean()), now);
  if (sent_at >= passed_over_until_ + kProbation) {
    strikes_ = 0;
    has_slow_reads_ = false;
  }
  if (!has_lost_time || sent_at < passed_over_until_) {
    return;
  }
  if (strikes_ > 0 && usual && mean > kReadRules.tolerated_ratio * *usual) {
    strikes_ = std::min(strikes_ + 1, kMostStrikes);
    has_slow_reads_ = strikes_ >= kStrikesToBeSlow && mean > kRatioToBeSlow * *usual;
  } else {
    strikes_ = 1;
    has_slow_reads_ = false;
    reads_.begin_trial();  // This may have been one hiccup, even this host's own.
  }
  passed_over_until_ = now + kFirstPassOver * (1U << (strikes_ - 1));
}

void DonorSpeed::note_write(Instant sent_at, Instant now, uint64_t pages) {
  if (writes_.note_answer(sent_at, now, pages, others_.writes.slowest_but(donor_, now))) {
    slow_writes_until_ = now + kAvoidSlowWriter;
  }
  others_.writes.note(donor_, writes_.mean(), now);
}

unsigned DonorSpeed::read_penalty() const {
  if (overdue_) {
    return kMostStrikes + 1;
  }
  return strikes_ > 0 && clock_.now() < passed_over_until_ ? strikes_ : 0;
}

bool DonorSpeed::is_slow() const {
  const Instant until = has_slow_reads_
                            ? std::max(slow_writes_until_, passed_over_until_ + kProbation)
                            : slow_writes_until_;
  return until != Instant::min() && clock_.now() < until;
}

bool DonorSpeed::stays_slow() const {
  return has_slow_reads_ && strikes_ == kMostStrikes &&
         clock_.now() < passed_over_until_ + kProbation;
}

}  // namespace spillway
