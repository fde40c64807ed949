#include "volume/release_message.h"

#include <algorithm>
#include <list>

#include "protocol/call.h"
#include "volume/misrouting.h"

namespace spillway {
namespace {

constexpr Duration kResendAfter = 250ms;

// Tells one donor.
class Messenger final : private Call::Caller {
 public:
  Messenger(const Environment& env, std::string secret, const VolumeCredential& credential,
            const Address& donor, const DeathReport& report, std::function<void()> delivered)
      : env_(env),
        secret_(std::move(secret)),
        claim_{.token = token_for(credential, donor),
               .epoch = kLastEpoch,
               .role = report.death == Death::kKnown ? Role::kOwner : Role::kWitness,
               .name = Name::of_volume("a release message", "", {}, report.key)},
        report_(report),
        donor_(donor),
        delivered_(std::move(delivered)),
        retry_(env.clock.new_timer([this] { connect(); })) {
    connect();
  }

  bool is_wanted_again() const { return is_wanted_again_; }

 private:
  void connect() {
    Call::Caller& caller = *this;
    call_ =
        std::make_unique<Call>(env_.network.connect(donor_), secret_, claim_, env_.random, caller);
  }

  Status on_welcome(Site /*donor*/, std::span<const SlabReport> /*slabs*/) override {
    // It may be the right donor all the same, behind a NAT, and no other comes to harm by it.
    is_wanted_again_ = report_.peers != nullptr && !check_route(*call_, donor_, *report_.peers);
    call_->send({.kind = Kind::kFarewell,
                 .flags = report_.death == Death::kAttested ? kFlagAttested : uint16_t{0},
                 .request = report_.id});
    return {};
  }

  Status on_reply(const Header& reply, Bytes /*body*/) override {
    is_wanted_again_ |= (reply.flags & kFlagAskAgain) != 0;
    finish();
    return {};
  }

  // One that refuses may be behind a firewall, or come back with the slabs on its disk.
  void on_end(const Channel::Ending& /*ending*/) override {
    if (delivered_) {
      retry_->set(env_.clock.now() + kResendAfter);
    }
    call_.reset();
  }

  void finish() {
    if (delivered_) {
      std::exchange(delivered_, nullptr)();
    }
  }

  Environment env_;
  std::string secret_;
  Claim claim_;
  DeathReport report_;
  Address donor_;
  std::function<void()> delivered_;
  bool is_wanted_again_ = false;
  std::unique_ptr<Call> call_;
  std::unique_ptr<Timer> retry_;
};

class Messengers final : public ReleaseMessage {
 public:
  Messengers(const Environment& env, const ClusterSecrets& secrets,
             const VolumeCredential& credential, const std::vector<Address>& donors,
             Duration patience, std::function<void()> done, const DeathReport& report)
      : undelivered_(donors.size()), done_(std::move(done)), end_(env.clock.new_timer([this] {
          is_wanted_again_ = std::ranges::any_of(messengers_, &Messenger::is_wanted_again);
          messengers_.clear();
          std::exchange(done_, nullptr)();
        })) {
    end_->set(env.clock.now() + (donors.empty() ? 0s : patience));
    for (const Address& donor : donors) {
      messengers_.emplace_back(env, secrets.front(), credential, donor, report, [this] {
        if (--undelivered_ == 0) {
          end_->set_soon();
        }
      });
    }
  }

  bool is_confirmed() const override { return undelivered_ == 0; }
  bool is_wanted_again() const override { return is_wanted_again_; }

 private:
  size_t undelivered_;
  bool is_wanted_again_ = false;
  std::function<void()> done_;
  std::list<Messenger> messengers_;
  std::unique_ptr<Timer> end_;
};

}  // namespace

std::unique_ptr<ReleaseMessage> ReleaseMessage::send(const Environment& env,
                                                     const ClusterSecrets& secrets,
                                                     const VolumeCredential& credential,
                                                     const std::vector<Address>& donors,
                                                     Duration patience, std::function<void()> done,
                                                     const DeathReport& report) {
  return std::make_unique<Messengers>(env, secrets, credential, donors, patience, std::move(done),
                                      report);
}

}  // namespace spillway
