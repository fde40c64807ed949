#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "block/block_device.h"
#include "env/environment.h"
#include "nbd/handshake.h"

namespace spillway::nbd {

// One client, from the greeting to its last reply. It stops reading while too many requests or
// bytes are unanswered, so its memory is bounded whatever the client does.
//
// While writes wait for room it reads much further, because the requests behind them may be reads,
// or the trims that would make room. It stops at the first write past that larger bound.
//
// When the client has gone its reads are given up. Its writes, which were never acknowledged, go on
// unless they wait for long and keep another client waiting too.
class Connection {
 public:
  // `on_finished` is called once the client has gone and the device has no request of its left. It
  // may destroy the connection.
  Connection(Clock& clock, std::unique_ptr<Stream> stream, block::BlockDevice& device,
             std::function<void()> on_finished);

  // Nothing more is asked of the device afterwards.
  void hang_up();
  bool has_departed() const { return !stream_; }
  // For a client that has departed: gives up its writes too.
  void abandon();
  bool is_negotiating() const { return handshake_.phase() != Handshake::Phase::kTransmission; }

 private:
  struct Exchange {
    RequestHeader request;
    Status outcome;
    Buffer data;  // A write's payload, or a read's result.
    size_t payload_left = 0;
    uint64_t write_bytes = 0;  // Its share of write_bytes_.

    std::byte* payload_cursor() const { return data.data() + (data.size() - payload_left); }
  };

  struct Reply {
    std::string head;
    Buffer data;

    size_t size() const { return head.size() + data.size(); }
  };

  void pump();
  void part();
  void on_deadline();
  bool wants_input() const;
  bool is_window_full() const;
  bool reads_past_window() const;
  bool can_keep_another_write() const;
  void check_room();
  void receive();
  Status parse();
  Result<size_t> take(std::string_view input);
  Result<size_t> take_request(std::string_view input);
  size_t take_payload(std::string_view input);
  void execute(std::shared_ptr<Exchange> exchange);
  void queue_reply(std::shared_ptr<Exchange> exchange);
  void queue_bytes(std::string bytes);
  void send();

  Clock& clock_;
  std::unique_ptr<Stream> stream_;  // None once the client has gone.
  block::BlockDevice& device_;
  std::function<void()> on_finished_;
  std::unique_ptr<Timer> pump_;
  std::unique_ptr<Timer> deadline_;
  std::unique_ptr<Timer> room_check_;
  bool lacked_room_ = false;         // At the last check, and the window was full.
  bool write_is_held_back_ = false;  // The inbox begins with one that could not be kept.
  Handshake handshake_;
  bool listening_ = true;
  bool awaits_stream_ = true;   // As it was last told. Room can return at any time since.
  uint64_t trimmed_bytes_ = 0;  // In this turn.

  // A request passes through these in turn.
  Buffer inbox_;
  size_t inbox_used_ = 0;
  std::shared_ptr<Exchange> receiving_;
  size_t executing_ = 0;
  std::deque<Reply> replies_;
  size_t front_sent_ = 0;

  uint64_t read_bytes_ = 0;   // Until they have been sent.
  uint64_t write_bytes_ = 0;  // Until they have been stored.
  uint64_t failures_ = 0;
};

}  // namespace spillway::nbd
