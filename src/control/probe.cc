#include "control/probe.h"

#include "control/call_each.h"
#include "protocol/call.h"

namespace spillway {
namespace {

constexpr Duration kPatience = 2s;
// The quickest counts: the first wakes the donor, and shares the loop with others' handshakes.
constexpr int kPings = 5;

class Prober final : private Call::Caller {
 public:
  Prober(const Environment& env, Probe& probe, const std::string& secret)
      : clock_(env.clock),
        probe_(probe),
        deadline_(clock_.now() + kPatience),
        call_(env.network.connect(probe.address), secret,
              {.token = env.random.draw<Token>(), .name = Name::from("doctor")}, env.random,
              *this) {
    probe_.round_trip = Duration::max();
  }

  bool finished() const { return ended_ || pings_answered_ == kPings || clock_.now() > deadline_; }

 private:
  void ping() {
    sent_at_ = clock_.now();
    call_.channel().send({.kind = Kind::kPing, .flags = kFlagCountsDisk});
  }

  Status on_welcome(Site donor, std::span<const SlabReport> /*slabs*/) override {
    probe_.site = std::move(donor);
    ping();
    return {};
  }

  Status on_reply(const Header& /*reply*/, Bytes body) override {
    const std::optional<Load> load = decode<Load>(body);
    if (!load) {
      return failure("it sent a malformed reply");
    }
    probe_.outcome = Probe::Outcome::kAnswered;
    probe_.load = *load;
    probe_.round_trip = std::min(probe_.round_trip, clock_.now() - sent_at_);
    if (++pings_answered_ < kPings) {
      ping();
    }
    return {};
  }

  void on_end(const Channel::Ending& ending) override {
    ended_ = true;
    if (ending.violation) {
      probe_.outcome = Probe::Outcome::kGarbled;
      probe_.violation = ending.violation->message;
    } else if (ending.state == StreamState::kRefused) {
      probe_.outcome = Probe::Outcome::kRefused;
    } else if (call_.was_turned_away()) {
      probe_.outcome = Probe::Outcome::kTurnedAway;
    }
  }

  Clock& clock_;
  Probe& probe_;
  Instant deadline_;
  Instant sent_at_{};
  int pings_answered_ = 0;
  bool ended_ = false;
  Call call_;
};

}  // namespace

Result<std::vector<Probe>> probe_peers(const Terms& terms) {
  std::vector<Probe> probes(terms.candidates.size());
  std::ranges::transform(terms.candidates, probes.begin(),
                         [](const Candidate& peer) { return Probe{.address = peer.address}; });
  TRY(call_each<Prober>(probes, terms.secrets.front()));
  return probes;
}

}  // namespace spillway
