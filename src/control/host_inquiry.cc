#include "control/host_inquiry.h"

#include "control/call_each.h"
#include "protocol/call.h"
#include "protocol/version_5.h"

namespace spillway {
namespace {

constexpr Duration kInquiryPatience = 5s;

class Inquirer final : private Call::Caller {
 public:
  Inquirer(const Environment& env, HostInquiry& inquiry, const std::string& secret,
           const std::string& host)
      : Inquirer(env, inquiry, secret, host, env.network.connect(inquiry.donor)) {}

  Inquirer(const Environment& env, HostInquiry& inquiry, const std::string& secret,
           const std::string& host, std::unique_ptr<Stream> stream)
      : clock_(env.clock),
        inquiry_(inquiry),
        host_(host),
        deadline_(clock_.now() + kInquiryPatience),
        stream_(*stream),
        call_(std::move(stream), secret,
              {.token = env.random.draw<Token>(),
               .role = Role::kWitness,
               .name = Name::from("forget")},
              env.random, *this) {
    inquiry_.problem = "it is silent";
  }

  bool finished() const { return ended_ || clock_.now() > deadline_; }

 private:
  void ask_about(const std::vector<VolumeId>& volumes, Header request) {
    for (const VolumeId volume : volumes) {
      call_.send(request, bytes_of(Name::of_volume("", host_, volume)));
    }
    replies_due_ += volumes.size();
  }

  // One at a time, since the donor may be too busy to check it.
  void relay_next_release() {
    if (replies_due_ > 0) {
      call_.send({.kind = Kind::kRelayRelease}, bytes_of(inquiry_.releases[replies_due_ - 1]));
    } else {
      end("");
    }
  }

  Status on_welcome(Site donor, std::span<const SlabReport> /*slabs*/) override {
    inquiry_.has_spoken = true;
    inquiry_.donor_name = std::move(donor.host);
    inquiry_.donor_key = call_.donor_key();
    if (inquiry_.to_forget.empty()) {
      ask_about(inquiry_.to_look_for, {.kind = Kind::kListVolumes});
      if (inquiry_.asks_for_agents && call_.version() >= 7) {
        ask_about({VolumeId{}}, {.kind = Kind::kListVolumes, .flags = kFlagWantsAgents});
      }
    } else if (call_.version() == 5) {
      ask_about(inquiry_.to_forget, {.kind = Kind::kFarewell, .flags = kFlagForget});
    } else {
      is_relaying_ = true;
      replies_due_ = inquiry_.releases.size();
      relay_next_release();
    }
    return {};
  }

  Status on_reply(const Header& reply, Bytes body) override {
    std::vector<VolumeReport> volumes;
    const bool lists_agents = (reply.flags & kFlagListsAgents) != 0;
    if (replies_due_ == 0 ||
        !(lists_agents ? decode_list(body, inquiry_.agents) : decode_list(body, volumes))) {
      return failure("it sent a malformed reply");
    }
    if ((reply.flags & kFlagWantsAgents) == 0) {
      inquiry_.volumes.insert(inquiry_.volumes.end(), volumes.begin(), volumes.end());
    }
    replies_due_ -= reply.outcome == Outcome::kNoRoom ? 0 : 1;
    if (is_relaying_) {
      relay_next_release();
    } else if (replies_due_ == 0) {
      end("");
    }
    return {};
  }

  void on_end(const Channel::Ending& ending) override {
    inquiry_.has_spoken |= ending.violation || call_.was_turned_away() || stream_.was_hung_up_on();
    if (ending.violation) {
      end(ending.violation->message);
    } else if (ending.state == StreamState::kRefused) {
      end("it refuses connections");
    } else {
      end(call_.was_turned_away() ? "it does not accept this host's secret" : "the call broke off");
    }
  }

  void end(std::string problem) {
    if (!std::exchange(ended_, true)) {
      inquiry_.problem = std::move(problem);
    }
  }

  Clock& clock_;
  HostInquiry& inquiry_;
  const std::string& host_;
  Instant deadline_;
  size_t replies_due_ = 0;
  bool is_relaying_ = false;
  bool ended_ = false;
  const Stream& stream_;  // The call's.
  Call call_;
};

}  // namespace

Status inquire_about_host(const std::string& host, const std::string& secret,
                          std::vector<HostInquiry>& inquiries) {
  return call_each<Inquirer>(inquiries, secret, host);
}

}  // namespace spillway
