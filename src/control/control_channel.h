#pragma once

#include <functional>
#include <memory>
#include <string>

#include "control/messages.h"
#include "env/network.h"

namespace spillway {

// Carries control messages over a stream, without blocking and in bounded memory.
class ControlChannel {
 public:
  // An error is the last thing received; its code is ECONNRESET if the other end hung up. The
  // receiver may replace itself or destroy the channel, and after an error it must destroy it.
  using Receiver = std::function<void(Result<Message>)>;

  // Room for the terms of a fleet of 50,000 hosts.
  static constexpr size_t kMaxBuffered = 4 * kMiB;

  ControlChannel(std::unique_ptr<Stream> stream, Receiver receiver,
                 size_t longest_message = kMaxBuffered);

  void set_receiver(Receiver receiver);
  void send(const Message& message) { send_line(encode_message(message)); }
  void send_line(std::string_view encoded);
  // Whether so much has ever waited to be read that the other end may have had to hold some back.
  bool has_fallen_behind() const { return has_fallen_behind_; }

 private:
  void on_ready();
  Status receive();
  void flush();
  // Returns whether the channel still exists.
  bool deliver(Result<Message> message);

  std::unique_ptr<Stream> stream_;
  std::shared_ptr<Receiver> receiver_;  // Shared only so that its end can be noticed.
  size_t longest_message_;
  std::string inbox_;
  std::string outbox_;
  bool overflowed_ = false;
  bool has_fallen_behind_ = false;
};

}  // namespace spillway
