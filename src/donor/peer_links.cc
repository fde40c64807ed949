#include "donor/peer_links.h"

#include <spdlog/spdlog.h>

#include "protocol/call.h"

namespace spillway {
namespace {

// Silence grows by one step each time the timer fires, so this donor's own pauses do not count.
constexpr Duration kLinkStep = 250ms;
constexpr Duration kUnusedLinkLasts = 1min;
// A peer that answers pings could otherwise sit on requests for ever.
constexpr Duration kLongestStall = 30s;
constexpr Duration kRestAfterFailure = 10s;
constexpr size_t kMaxPeerLinks = 4096;
constexpr Duration kLinkLogInterval = 10s;

}  // namespace

class PeerLinks::Link final : private Call::Caller {
 public:
  Link(PeerLinks& links, const Address& address, bool is_known)
      : links_(links),
        clock_(links.ledger_.env().clock),
        address_(address),
        step_timer_(clock_.new_timer([this] { step(); })),
        flush_timer_(clock_.new_timer([this] { call_->channel().flush(); })) {
    if (is_known && links.size() <= kMaxPeerLinks) {
      connect();
    } else {
      step_timer_->set_soon();
    }
  }

  void review_secret() {
    if (!has_valid_secret()) {
      step_timer_->set_soon();
    }
  }

  void note_use() { used_at_ = clock_.now(); }
  Instant heard_at() const { return heard_at_; }
  bool is_up() const { return call_ && call_->is_welcome(); }
  bool has_key(const Digest& key) const { return is_up() && call_->donor_key() == key; }

  void send(Request request) {
    request.header.request = last_id_ = last_id_ % UINT32_MAX + 1;
    const Request& queued = requests_.emplace(last_id_, std::move(request)).first->second;
    if (is_up()) {
      transmit(queued);
    }
    step_timer_->set_no_later_than(clock_.now() + kLinkStep);
  }

  // A link that is up may be to a donor that has since been replaced. A ping finds that out.
  void learn_key(std::function<void()> done) {
    learners_.push_back(std::move(done));
    ping();
  }

 private:
  void connect() {
    const Ledger& ledger = links_.ledger_;
    const Claim claim{.token = links_.key_.private_key,
                      .role = Role::kPeer,
                      .name = Name::of_volume("a donor", ledger.options().site.host)};
    Call::Caller& caller = *this;
    flush_timer_->cancel();
    call_ = std::make_unique<Call>(ledger.env().network.connect(address_),
                                   ledger.options().secrets.front(), claim, ledger.env().random,
                                   caller);
    is_pinging_ = has_answered_ = false;
    step_timer_->set_no_later_than(clock_.now() + kLinkStep);
  }

  void transmit(const Request& request) {
    if (request.header.kind == Kind::kVouch) {
      PieceRequest piece = decode<PieceRequest>(request.body).value();
      piece.key = call_->channel().mask(piece.key, request.header.request);
      call_->send(request.header, bytes_of(piece));
    } else {
      call_->send(request.header, request.body);
    }
    flush_timer_->set_soon();
  }

  void ping() {
    if (is_up() && !std::exchange(is_pinging_, true)) {
      transmit({.header = {.kind = Kind::kPing}});
      step_timer_->set_no_later_than(clock_.now() + kLinkStep);
    }
  }

  bool has_valid_secret() const {
    return call_ && std::ranges::count(links_.ledger_.options().secrets, call_->secret()) != 0;
  }

  void step() {
    const Instant now = clock_.now();
    if (!has_valid_secret()) {
      return fail(call_ ? "the secret has changed"
                        : "it is not among this host's `peers`, or there are too many links");
    }
    const bool is_owed = !is_up() || is_pinging_ || !requests_.empty();
    silence_ = is_owed ? silence_ + kLinkStep : 0s;
    stall_ = requests_.empty() ? 0s : stall_ + kLinkStep;
    if (silence_ > kPatience || stall_ > kLongestStall) {
      return fail("it does not answer");
    }
    if (!is_owed && now >= used_at_ + kUnusedLinkLasts) {
      links_.links_.erase(Address(address_));
      return;
    }
    step_timer_->set(is_owed ? now + kLinkStep : heard_at_ + kHeartbeat);
    if (silence_ > kLinkStep || now >= heard_at_ + kHeartbeat) {
      ping();
    }
  }

  // Destroys the link.
  void fail(std::string_view reason) {
    const Instant now = clock_.now();
    if (!requests_.empty() && now - kLinkLogInterval >= links_.logged_at_) {
      links_.logged_at_ = now;
      spdlog::warn("cannot reach the donor at {}: {}. Donors must be able to call each other",
                   address_.to_string(), reason);
    }
    if (links_.failed_at_.size() >= kMaxPeerLinks) {
      links_.failed_at_.clear();
    }
    links_.failed_at_[address_] = now;
    const auto requests = std::move(requests_);
    const auto learners = std::move(learners_);
    links_.links_.erase(Address(address_));
    for (const auto& [id, request] : requests) {
      request.done(Outcome::kUnanswered, {});
    }
    std::ranges::for_each(learners, [](const auto& done) { done(); });
  }

  void note_heard() {
    heard_at_ = clock_.now();
    silence_ = {};
    std::ranges::for_each(std::exchange(learners_, {}), [](const auto& done) { done(); });
  }

  Status on_welcome(Site /*donor*/, std::span<const SlabReport> /*slabs*/) override {
    if (!call_->can_fetch()) {
      return failure("it is of an older version, or one of the two is in FIPS mode");
    }
    for (const auto& [id, request] : requests_) {
      transmit(request);
    }
    note_heard();
    return {};
  }

  size_t on_payload(const Header& reply) override {
    const auto request = requests_.find(reply.request);
    receiving_ = request == requests_.end() ? nullptr : &request->second;
    return receiving_ == nullptr ? 0 : receiving_->payload_size;
  }

  MutableBytes payload_space() override { return receiving_->payload_space(); }

  Status on_reply(const Header& reply, Bytes body) override {
    const auto found = requests_.find(reply.request);
    if (reply.request == 0 && std::exchange(is_pinging_, false)) {
      note_heard();
      return {};
    }
    if (found == requests_.end() ||
        (reply.flags & ~found->second.header.flags & kFlagUntagged) != 0 ||
        (reply.outcome == Outcome::kOk && reply.payload_size != found->second.payload_size)) {
      return failure("it sent a reply that fits no request");
    }
    const Request request = std::move(requests_.extract(found).mapped());
    stall_ = {};
    has_answered_ = true;
    note_heard();
    request.done(reply.outcome, body);
    return {};
  }

  // The peer may have restarted since the call was made, so a second one is worth trying.
  void on_end(const Channel::Ending& ending) override {
    const bool is_awaited = !requests_.empty() || !learners_.empty();
    const bool is_second_try = std::exchange(has_called_again_, true) && !has_answered_;
    if (is_awaited && is_up() && !ending.violation && !is_second_try) {
      return connect();
    }
    fail(ending.violation ? ending.violation->message : "it hangs up or refuses calls");
  }

  PeerLinks& links_;
  Clock& clock_;
  Address address_;
  std::unique_ptr<Call> call_;
  uint32_t last_id_ = 0;  // Pings have none.
  std::map<uint32_t, Request> requests_;
  const Request* receiving_ = nullptr;
  std::vector<std::function<void()>> learners_;
  bool is_pinging_ = false;
  bool has_answered_ = false;  // On this call.
  bool has_called_again_ = false;
  Duration silence_{};
  Duration stall_{};  // Since it last answered anything but a ping.
  Instant heard_at_{};
  Instant used_at_{};
  std::unique_ptr<Timer> step_timer_;
  std::unique_ptr<Timer> flush_timer_;
};

PeerLinks::PeerLinks(const Ledger& ledger, const KeyPair& key) : ledger_(ledger), key_(key) {}

PeerLinks::~PeerLinks() = default;

void PeerLinks::send(const Address& peer, Request request) {
  link_to(peer).send(std::move(request));
}

void PeerLinks::send_to_host_of(const Tenant& tenant, const Address& agent, Request request) {
  link_to(agent, /*is_known=*/agent.ip == tenant.origin).send(std::move(request));
}

void PeerLinks::review_secrets() {
  for (const auto& [address, link] : links_) {
    link->review_secret();
  }
}

void PeerLinks::keep(const Address& peer, bool may_call) {
  const auto failed = failed_at_.find(peer);
  const bool is_resting =
      failed != failed_at_.end() && ledger_.env().clock.now() < failed->second + kRestAfterFailure;
  if ((may_call && !is_resting) || links_.contains(peer)) {
    link_to(peer);
  }
}

bool PeerLinks::has_key(const Address& peer, const Digest& key) const {
  const auto link = links_.find(peer);
  return link != links_.end() && link->second->has_key(key);
}

Instant PeerLinks::heard_at(const Address& peer) const {
  const auto link = links_.find(peer);
  return link == links_.end() ? Instant() : link->second->heard_at();
}

void PeerLinks::learn_key(const Address& peer, std::function<void()> done) {
  link_to(peer).learn_key(std::move(done));
}

PeerLinks::Link& PeerLinks::link_to(const Address& peer, bool is_known) {
  std::unique_ptr<Link>& link = links_[peer];
  if (!link) {
    const auto& is_peer = ledger_.options().is_peer;
    link = std::make_unique<Link>(*this, peer, is_known || !is_peer || is_peer(peer));
  }
  link->note_use();
  return *link;
}

}  // namespace spillway
