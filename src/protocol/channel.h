#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/size.h"
#include "env/network.h"
#include "protocol/handshake.h"
#include "protocol/messages.h"
#include "protocol/payload_tagger.h"

namespace spillway {

inline iovec to_iovec(Bytes bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

// Carries one greeting each way over a stream, and then signed frames. Large payloads go between
// the stream and their owner's memory without a copy.
class Channel {
 public:
  // Copying less than this costs less than the further calls that would send it in place.
  static constexpr size_t kLargePayload = 8 * kPageSize;

  struct Ending {
    StreamState state;
    std::optional<Error> violation;  // Set if the peer broke the protocol.
  };

  // An error from any of these ends the channel. Only on_end() may destroy it.
  class Receiver {
   public:
    // Must call secure() or extend_greeting(), or fail, or be busy until it has.
    virtual Status on_greeting(Bytes greeting) = 0;
    // A frame with a payload has begun; on_frame() follows once the payload is in.
    virtual Status on_payload(const Header& header, Bytes body) = 0;
    // Where the whole payload belongs, or nothing to discard it. Asked again after every pause,
    // since the memory may have gone meanwhile.
    virtual std::span<const iovec> payload_space() = 0;
    // If the payload was kept and has failed its tag, the header's outcome is kGarbled.
    virtual Status on_frame(const Header& header, Bytes body) = 0;
    virtual void on_end(const Ending& ending) = 0;
    // While true, no new frame is taken in. Call pump() when it may have turned false.
    virtual bool is_busy() const { return false; }
    // There may be fewer unsent bytes now. It must not call the channel to do anything.
    virtual void on_transmitted() {}

   protected:
    ~Receiver() = default;
  };

  struct Limits {
    size_t greeting_size;
    size_t max_body_size;
    size_t largest_idle_outbox = 512 * kKiB;
    // While frames come faster than they are taken. A donor has too many channels to afford it.
    bool inbox_may_grow = false;
  };

  Channel(std::unique_ptr<Stream> stream, Receiver& receiver, Limits limits);

  void greet(Bytes greeting);
  // Has on_greeting() called again, with the first `size` bytes.
  void extend_greeting(size_t size);
  void secure(const SessionKeys& keys);

  // Hides a key in a request from those who see the traffic, and at the other end reveals it. No
  // two requests may be given one id.
  Digest mask(const Digest& key, uint32_t request) const;

  // Fills in the header's sizes, and is done with all arguments on return, except a payload in
  // place. Small frames wait for flush(), so that many share a system call; pump() also flushes.
  // Returns the frame's size.
  size_t send(Header header, Bytes body = {}, std::span<const iovec> payload = {},
              Handover handover = Handover::kCopy);
  static size_t frame_size(const Header& header) {
    return sizeof(SignedHeader) + header.body_size + header.payload_size;
  }
  void flush();
  size_t unsent_bytes() const { return outbox_.size() - outbox_sent_; }
  bool is_drained() const { return stream_->is_drained(); }
  // Whether a payload is part of the way in or out, and has come further since the last call.
  bool is_inching_along();

  // Moves what can be moved, both ways. The stream's readiness calls this.
  void pump();

  Address peer() const { return stream_->peer(); }
  std::optional<Address> own_address() const { return stream_->own_address(); }

 private:
  enum class Part { kGreeting, kHeader, kBody, kPayload };
  struct SignedHeader {
    Header header;
    FrameSigner::Signature signature;
  };

  void enqueue(Bytes bytes);
  void transmit(std::span<const iovec> payload, Handover handover);

  void update_wants();
  bool is_paused() const;
  bool receive();
  void fit_inbox();
  Status take_inbox();
  size_t part_size() const;
  void store(Bytes bytes);
  Status finish_part();
  Status begin_payload();
  void check_payload();
  void begin(Part part);

  std::unique_ptr<Stream> stream_;
  Receiver& receiver_;
  Limits limits_;
  StreamState state_ = StreamState::kOpen;
  std::optional<FrameSigner> signer_;
  std::optional<FrameSigner> checker_;
  std::unique_ptr<PayloadTagger> tagger_;
  std::unique_ptr<PayloadTagger> tag_checker_;
  Digest masking_key_{};
  uint64_t payloads_sent_ = 0;
  uint64_t payloads_received_ = 0;
  std::vector<std::byte> tagged_body_;  // Scratch for send().

  struct Traffic {
    uint64_t received = 0;
    uint64_t delivered = 0;
    bool is_backed_up = false;
  };
  uint64_t bytes_received_ = 0;
  uint64_t bytes_sent_ = 0;
  Traffic last_traffic_;

  std::vector<std::byte> outbox_;
  size_t outbox_sent_ = 0;
  std::vector<iovec> parts_;  // Scratch for one system call.

  Buffer inbox_;
  Bytes unread_;          // Within inbox_.
  size_t last_fill_ = 0;  // How much the last system call put there.
  bool left_over_ = false;
  Part part_ = Part::kGreeting;
  size_t part_done_ = 0;
  SignedHeader incoming_{};
  PayloadTagger::Tag incoming_tag_{};
  std::vector<std::byte> body_;  // Or the greeting.
};

}  // namespace spillway
