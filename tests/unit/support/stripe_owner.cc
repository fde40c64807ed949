#include "support/stripe_owner.h"

#include <gtest/gtest.h>

namespace spillway {

class StripeOwner::Line final : private Call::Caller {
 public:
  Line(sim::Machine& machine, const Address& donor, const Claim& claim) {
    Call::Caller& caller = *this;
    call_ = std::make_unique<Call>(machine.connect(donor), TestCluster::kSecret, claim,
                                   machine.world().random(), caller);
  }

  bool has_ended() const { return !call_; }

  Pending send(Header header, Bytes body, Bytes payload) {
    header.request = ++last_id_;
    const auto reply = replies_[last_id_] = std::make_shared<Reply>();
    unsent_.push_back({header, concatenate({body}), concatenate({payload})});
    if (call_->is_welcome()) {
      transmit();
    }
    return reply;
  }

  std::map<SlabId, SlabReport> reports;

 private:
  struct Frame {
    Header header;
    std::vector<std::byte> body;
    std::vector<std::byte> payload;
  };

  void transmit() {
    for (const Frame& frame : std::exchange(unsent_, {})) {
      const iovec payload = to_iovec(frame.payload);
      call_->send(frame.header, frame.body, {&payload, 1});
    }
    call_->channel().flush();
  }

  Status on_welcome(Site /*donor*/, std::span<const SlabReport> slabs) override {
    std::ranges::for_each(slabs, [this](SlabReport report) { on_notice(report); });
    transmit();
    return {};
  }
  size_t on_payload(const Header& reply) override {
    payload_.resize(reply.payload_size);
    return payload_.size();
  }
  MutableBytes payload_space() override { return payload_; }
  Status on_reply(const Header& header, Bytes body) override {
    *replies_.extract(header.request).mapped() = {
        header.outcome, header.payload_size > 0 ? payload_ : concatenate({body})};
    return {};
  }
  void on_notice(SlabReport report) override { reports[report.slab] = report; }
  void on_end(const Channel::Ending& /*ending*/) override {
    for (const auto& [id, reply] : replies_) {
      reply->outcome = Outcome::kUnanswered;
    }
    call_.reset();
  }

  std::unique_ptr<Call> call_;
  uint32_t last_id_ = 0;
  std::vector<Frame> unsent_;
  std::map<uint32_t, std::shared_ptr<Reply>> replies_;
  std::vector<std::byte> payload_;
};

StripeOwner::StripeOwner(TestCluster& cluster, Custody custody, uint64_t slab_size,
                         uint8_t identity)
    : cluster_(cluster),
      machine_(cluster.add_machine()),
      custody_(custody),
      slab_size_(slab_size),
      credential_{std::byte{identity}},
      key_(volume_key_for(credential_)),
      names_(Name::of_volume("volume", "borrower", volume_id_for(credential_), key_.public_key())),
      renewal_(machine_.new_timer([this] {
        for (const auto& [donor, line] : lines_) {
          if (!line->has_ended()) {
            line->send({.kind = Kind::kPing}, {}, {});
          }
        }
        renewal_->set(machine_.now() + 2s);
      })) {
  for (size_t i = 0; i < cluster.size(); ++i) {
    tokens_.push_back(
        public_token_for(credential_, cluster.machine(i).address(TestCluster::kPort)));
  }
  renewal_->set_soon();
}

StripeOwner::~StripeOwner() = default;

Charter StripeOwner::charter(uint32_t stripe) const {
  Charter charter{{names_, StripeId{stripe}, slab_size_, agent, custody_}};
  for (size_t i = 0; i < std::min(cluster_.size(), kMaxCharterHosts); ++i) {
    charter.hosts.push_back({tokens_[i], SlabId{stripe},
                             cluster_.machine(i).address(TestCluster::kPort),
                             static_cast<uint8_t>(i % 3), static_cast<uint8_t>(i)});
  }
  if (custody_ == Custody::kHolders) {
    charter.sign(key_);
  }
  return charter;
}

std::vector<std::byte> StripeOwner::contents(uint32_t stripe) const {
  std::vector<std::byte> bytes(slab_size_);
  sim::SeededRandom(stripe).fill(bytes);
  return bytes;
}

StripeOwner::Pending StripeOwner::send(size_t donor, Kind kind, uint32_t stripe, Bytes body,
                                       Bytes payload) {
  std::unique_ptr<Line>& line = lines_[donor];
  if (!line || line->has_ended()) {
    const Address address = cluster_.machine(donor).address(TestCluster::kPort);
    line = std::make_unique<Line>(
        machine_, address,
        Claim{.token = token_for(credential_, address), .epoch = ++epoch_, .name = names_});
  }
  return line->send({.kind = kind, .slab = SlabId{stripe}}, body, payload);
}

StripeOwner::Pending StripeOwner::start_write(size_t donor, uint32_t stripe, uint32_t offset,
                                              Bytes bytes) {
  const Extent extent{offset, static_cast<uint32_t>(bytes.size())};
  return send(donor, Kind::kWrite, stripe, bytes_of(extent), bytes);
}

StripeOwner::Pending StripeOwner::order(size_t heir, uint32_t stripe, FetchOrder order) {
  return send(heir, Kind::kFetch, stripe,
              concatenate({bytes_of(order), charter(stripe).to_bytes()}));
}

Outcome StripeOwner::await(const Pending& reply, Duration limit) {
  cluster_.world().run_until([&] { return reply->outcome.has_value(); }, limit);
  return reply->outcome.value_or(Outcome::kUnanswered);
}

Outcome StripeOwner::ask(size_t donor, Kind kind, uint32_t stripe, Bytes body) {
  return await(send(donor, kind, stripe, body));
}

void StripeOwner::fill(uint32_t stripe, size_t copies) {
  const std::vector<std::byte> bytes = contents(stripe);
  const std::vector<std::byte> terms = charter(stripe).to_bytes();
  for (size_t donor = 0; donor < copies; ++donor) {
    ASSERT_EQ(ask(donor, Kind::kLease, stripe, bytes_of(LeaseTerms{slab_size_})), Outcome::kOk);
    ASSERT_EQ(ask(donor, Kind::kCharter, stripe, terms), Outcome::kOk);
    for (uint32_t at = 0; at < slab_size_; at += kMaxPayloadSize) {
      const Bytes part =
          Bytes(bytes).subspan(at, std::min<size_t>(kMaxPayloadSize, slab_size_ - at));
      ASSERT_EQ(await(start_write(donor, stripe, at, part)), Outcome::kOk);
    }
  }
}

std::optional<std::vector<std::byte>> StripeOwner::read(size_t donor, uint32_t stripe) {
  std::vector<std::byte> bytes;
  for (uint32_t at = 0; at < slab_size_; at += kMaxPayloadSize) {
    const Extent extent{at, std::min<uint32_t>(kMaxPayloadSize, slab_size_ - at)};
    const Pending reply = send(donor, Kind::kRead, stripe, bytes_of(extent));
    if (await(reply) != Outcome::kOk) {
      return std::nullopt;
    }
    bytes.insert(bytes.end(), reply->contents.begin(), reply->contents.end());
  }
  return bytes;
}

std::optional<SlabReport> StripeOwner::report(size_t donor, uint32_t stripe) {
  if (ask(donor, Kind::kPing, 0) != Outcome::kOk && ask(donor, Kind::kPing, 0) != Outcome::kOk) {
    return std::nullopt;
  }
  const auto& reports = lines_.at(donor)->reports;
  const auto found = reports.find(SlabId{stripe});
  const bool is_there = found != reports.end() && found->second.standing != Standing::kGone;
  return is_there ? std::optional(found->second) : std::nullopt;
}

void StripeOwner::hang_up() {
  lines_.clear();
}

}  // namespace spillway
