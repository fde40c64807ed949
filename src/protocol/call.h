#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/channel.h"

namespace spillway {

// A borrower's end of one connection to a donor: it does the handshake, and checks that whatever
// comes back is well formed. What the frames mean is up to the Caller.
class Call final : private Channel::Receiver {
 public:
  // An error from any of these ends the call. Only on_end() may destroy it.
  class Caller {
   public:
    // Requests may be sent from now on.
    virtual Status on_welcome(Site donor, std::span<const SlabReport> slabs) = 0;
    // A reply with a payload has begun. Returns the size that the payload should have.
    virtual size_t on_payload(const Header& /*reply*/) { return 0; }
    // Where that payload belongs, or nothing to discard it. Asked again after every pause.
    virtual MutableBytes payload_space() { return {}; }
    virtual Status on_reply(const Header& reply, Bytes body) = 0;
    virtual void on_notice(SlabReport /*report*/) {}
    virtual void on_slow_disk() {}
    virtual void on_end(const Channel::Ending& ending) = 0;

   protected:
    ~Caller() = default;
  };

  Call(std::unique_ptr<Stream> stream, std::string secret, const Claim& claim, Random& random,
       Caller& caller);

  // As Channel::send(), in the version that was agreed.
  size_t send(Header request, Bytes body = {}, std::span<const iovec> payload = {},
              Handover handover = Handover::kCopy);

  Channel& channel() { return channel_; }
  uint32_t version() const { return claim_.version(); }
  // Whether the donor knows charters, and copies slabs to and from others of which this is true.
  bool can_fetch() const { return version() >= 7 && suite_ == Suite::kStandard; }
  const std::string& secret() const { return secret_; }
  bool is_welcome() const { return welcome_; }
  // A donor knows the same token by another name in each.
  Suite suite() const { return suite_; }
  // The same in all calls to one run of one donor, at whichever of its addresses.
  const Digest& donor_key() const { return donor_key_; }
  // The key of the donor's host, or zero if it has none or this call cannot check one. It checks a
  // signature each time, so ask only where that matters. Fails if the donor claims another's key.
  Result<PublicKey> host_key() const;
  // Whether the donor has said that it took the call at this address.
  bool has_reached(const Address& address) const { return donors_mark_ == mark_of(address); }
  bool donor_named_its_address() const { return donors_mark_ != 0; }
  // The donor greeted us and then hung up, which is how it treats a wrong secret.
  bool was_turned_away() const { return greeted_ && !welcome_; }

 private:
  Status on_greeting(Bytes greeting) override;
  Status on_payload(const Header& header, Bytes body) override;
  std::span<const iovec> payload_space() override;
  Status on_frame(const Header& header, Bytes body) override;
  void on_end(const Channel::Ending& ending) override { caller_.on_end(ending); }

  Status take_welcome(Bytes body);

  std::string secret_;
  Claim claim_;
  Random& random_;
  Caller& caller_;
  Suite suite_ = Suite::kStandard;
  Digest donor_key_{};
  HostProof host_proof_{};
  uint64_t donors_mark_ = 0;
  bool greeted_ = false;
  bool welcome_ = false;
  iovec space_{};
  Channel channel_;
};

}  // namespace spillway
