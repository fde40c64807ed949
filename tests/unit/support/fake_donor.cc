#include "support/fake_donor.h"

#include "protocol/peer_messages.h"
#include "support/test_cluster.h"

namespace spillway {

class FakeDonor::Line final : private Channel::Receiver {
 public:
  Line(FakeDonor& donor, std::unique_ptr<Stream> stream)
      : donor_(donor),
        challenge_(new_challenge(donor.key_, donor.random_)),
        channel_(std::move(stream), *this, {sizeof(Hello), kMaxRequestBodySize}) {
    channel_.greet(bytes_of(challenge_));
  }

 private:
  Status on_greeting(Bytes greeting) override {
    TRY_ASSIGN(const Admission admission,
               check_hello(donor_.key_, challenge_, decode<Hello>(greeting).value(),
                           {TestCluster::kSecret}));
    channel_.secure(admission.keys);
    channel_.send({.kind = Kind::kWelcome},
                  concatenate({bytes_of(Welcome{}), bytes_of(HostProof{})}));
    return {};
  }
  Status on_payload(const Header& /*header*/, Bytes /*body*/) override { return {}; }
  std::span<const iovec> payload_space() override { return {}; }
  Status on_frame(const Header& header, Bytes body) override {
    std::optional<PieceRequest> piece = decode<PieceRequest>(body);
    if (header.kind == Kind::kVouch && piece) {
      piece->key = channel_.mask(piece->key, header.request);
      body = bytes_of(*piece);
    }
    if (const auto reply = header.kind == Kind::kPing ? Reply() : donor_.script_(header, body)) {
      const iovec payload = to_iovec(reply->payload);
      channel_.send(reply_to(header, reply->outcome), reply->body, {&payload, 1});
    }
    return {};
  }
  void on_end(const Channel::Ending& /*ending*/) override {
    donor_.lines_.remove_if([this](const Line& line) { return &line == this; });
  }

  FakeDonor& donor_;
  Challenge challenge_;
  Channel channel_;
};

FakeDonor::FakeDonor(sim::Machine& machine, Script script)
    : random_(machine.world().random()),
      script_(std::move(script)),
      key_(random_.draw<Digest>()),
      listener_(*machine.listen(machine.address(TestCluster::kPort),
                                [this](std::unique_ptr<Stream> stream) {
                                  lines_.emplace_back(*this, std::move(stream));
                                })) {}

FakeDonor::~FakeDonor() = default;

}  // namespace spillway
