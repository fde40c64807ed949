#include "protocol/call.h"

#include "protocol/version_5.h"

namespace spillway {
namespace {

bool is_valid(const SlabReport& report) {
  return report.standing <= Standing::kGone;
}

}  // namespace

Call::Call(std::unique_ptr<Stream> stream, std::string secret, const Claim& claim, Random& random,
           Caller& caller)
    : secret_(std::move(secret)),
      claim_(claim),
      random_(random),
      caller_(caller),
      channel_(std::move(stream), *this,
               {.greeting_size = sizeof(Preamble),
                .max_body_size = kMaxWelcomeSize,
                .inbox_may_grow = true}) {}

size_t Call::send(Header request, Bytes body, std::span<const iovec> payload, Handover handover) {
  return channel_.send(version() == 5 ? to_version_5(request) : request, body, payload, handover);
}

Status Call::on_greeting(Bytes greeting) {
  // The challenge of another version may be shorter, and must not be waited for.
  if (const auto preamble = decode<Preamble>(greeting)) {
    TRY(check_preamble(*preamble));
    channel_.extend_greeting(sizeof(Challenge));
    return {};
  }
  Challenge challenge = decode<Challenge>(greeting.first(sizeof(Challenge))).value();
  claim_.set_version(choose_version(challenge));
  if (suite_ == Suite::kApproved) {
    challenge =
        bind_challenges(challenge, decode<Challenge>(greeting.last(sizeof(Challenge))).value());
  } else if (needs_approved_suite(challenge)) {
    suite_ = Suite::kApproved;
    channel_.greet(bytes_of(request_for_approved_suite()));
    channel_.extend_greeting(2 * sizeof(Challenge));
    return {};
  }
  donor_key_ = challenge.donor_key;
  TRY_ASSIGN(const Answer answer, answer_challenge(challenge, secret_, claim_, random_, suite_));
  channel_.greet(bytes_of(answer.hello));
  channel_.secure(answer.keys);
  greeted_ = true;
  return {};
}

Status Call::on_payload(const Header& header, Bytes /*body*/) {
  if (!welcome_ || header.kind != Kind::kReply ||
      caller_.on_payload(header) != header.payload_size) {
    return failure("it sent {} bytes that were not asked for", header.payload_size);
  }
  return {};
}

std::span<const iovec> Call::payload_space() {
  space_ = to_iovec(caller_.payload_space());
  return {&space_, 1};
}

Status Call::on_frame(const Header& header, Bytes body) {
  if (!welcome_ && header.kind == Kind::kWelcome) {
    donors_mark_ = header.request | static_cast<uint64_t>(header.slab) << 32;
    return take_welcome(body);
  }
  if (welcome_ && header.kind == Kind::kReply && header.outcome < Outcome::kUnanswered) {
    return caller_.on_reply(header, body);
  }
  const auto report = decode<SlabReport>(body);
  if (welcome_ && header.kind == Kind::kNotice && report && is_valid(*report)) {
    caller_.on_notice(*report);
    if ((header.flags & kFlagSlowDisk) != 0) {
      caller_.on_slow_disk();
    }
    return {};
  }
  return failure("it sent an unexpected frame, of kind {}", static_cast<int>(header.kind));
}

Status Call::take_welcome(Bytes body) {
  const size_t proof_size = version() == 5 ? 0 : sizeof(HostProof);
  std::vector<SlabReport> slabs;
  if (body.size() < sizeof(Welcome) + proof_size ||
      !decode_list(body.subspan(sizeof(Welcome) + proof_size), slabs) ||
      !std::ranges::all_of(slabs, is_valid)) {
    return failure("it sent a malformed welcome");
  }
  welcome_ = true;
  host_proof_ = decode<HostProof>(body.subspan(sizeof(Welcome), proof_size)).value_or(HostProof{});
  return caller_.on_welcome(decode<Welcome>(body.first(sizeof(Welcome))).value().site(), slabs);
}

Result<PublicKey> Call::host_key() const {
  if (host_proof_.host == PublicKey{} || suite_ == Suite::kApproved) {
    return PublicKey{};
  }
  if (!host_proof_.vouches_for(donor_key_)) {
    return failure("it claims a host's key that it does not have");
  }
  return host_proof_.host;
}

}  // namespace spillway
