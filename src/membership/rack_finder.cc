#include "membership/rack_finder.h"

#include "protocol/call.h"

namespace spillway {
namespace {

// A call takes the loop of each end for under a millisecond.
constexpr size_t kQuickCalls = 256;
constexpr Duration kQuickCallGap = 25ms;
constexpr Duration kLaterCallGap = 250ms;
constexpr Duration kTimeToWelcome = 2s;
constexpr Duration kTimeToAskAgain = 10min;
// Each change sends the whole list to every borrower.
constexpr Duration kNewsOfNeighbourDelay = 1s;
constexpr Duration kOtherNewsDelay = 1min;

}  // namespace

class RackFinder::Inquiry final : private Call::Caller {
 public:
  Inquiry(RackFinder& finder, const Address& address)
      : finder_(finder),
        address_(address),
        ends_at_(finder.env_.clock.now() + kTimeToWelcome),
        call_(finder.env_.network.connect(address), finder.secrets_.front(),
              {.token = finder.env_.random.draw<Token>(),
               .role = Role::kWitness,
               .name = Name::from("an agent that asks for the rack")},
              finder.env_.random, *this) {}

  Instant ends_at() const { return ends_at_; }

 private:
  Status on_welcome(Site donor, std::span<const SlabReport> /*slabs*/) override {
    finder_.learn(address_, donor.rack);
    ends_at_ = {};
    return {};
  }
  Status on_reply(const Header& /*reply*/, Bytes /*body*/) override {
    return failure("it answered what was not asked");
  }
  void on_end(const Channel::Ending& /*ending*/) override { ends_at_ = {}; }

  RackFinder& finder_;
  Address address_;
  Instant ends_at_;
  Call call_;
};

RackFinder::RackFinder(const Environment& env, Candidate self, const ClusterSecrets& secrets,
                       std::function<void()> on_news)
    : env_(env),
      self_(std::move(self)),
      secrets_(secrets),
      step_timer_(env.clock.new_timer([this] { step(); })),
      news_timer_(env.clock.new_timer(std::move(on_news))) {}

RackFinder::~RackFinder() = default;

void RackFinder::add_racks(std::vector<Candidate>& peers) {
  std::map<Address, Peer> known = std::exchange(peers_, {});
  for (Candidate& peer : peers) {
    if (peer.rack.empty()) {
      const Address distance = distance_to(peer.address);
      peer.rack = peers_.emplace(distance, std::move(known[distance])).first->second.rack;
    }
  }
  step_timer_->set_no_later_than(env_.clock.now() + kQuickCallGap);
}

void RackFinder::step() {
  const Instant now = env_.clock.now();
  inquiries_.remove_if([now](const Inquiry& inquiry) { return now >= inquiry.ends_at(); });
  // The nearest that has never been asked, or else the one that has waited longest.
  const auto next =
      std::ranges::min_element(peers_, {}, [](const auto& entry) { return entry.second.ask_at; });
  if (next != peers_.end() && next->second.ask_at <= now) {
    next->second.ask_at = now + kTimeToAskAgain;
    inquiries_.emplace_back(*this, distance_to(next->first));
    ++calls_made_;
  }
  const Duration gap = calls_made_ < kQuickCalls ? kQuickCallGap : kLaterCallGap;
  step_timer_->set(now + (inquiries_.empty() ? kTimeToAskAgain : gap));
}

void RackFinder::learn(const Address& address, const std::string& escaped_rack) {
  const auto peer = peers_.find(distance_to(address));
  if (peer != peers_.end()) {
    const bool is_neighbour = escaped_rack == Name::from(self_.rack).escaped();
    peer->second = {is_neighbour ? self_.rack : escaped_rack, Instant::max()};
    news_timer_->set_no_later_than(env_.clock.now() +
                                   (is_neighbour ? kNewsOfNeighbourDelay : kOtherNewsDelay));
  }
}

Address RackFinder::distance_to(Address address) const {
  std::ranges::transform(address.ip, self_.address.ip, address.ip.begin(), std::bit_xor());
  return address;
}

}  // namespace spillway
