#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "env/clock.h"
#include "protocol/messages.h"

namespace spillway {

// Holds a donor's frames back, in order, until the link model would have let them through.
// Without a model it stays empty.
class DelayLine {
 public:
  struct Frame {
    Instant due;
    Header header;
    SlabReport notice;
    std::array<std::byte, sizeof(Load)> body;
    Buffer payload;

    Bytes contents() const {
      return header.payload_size > 0 ? payload.bytes().first(header.payload_size)
                                     : Bytes(body).first(header.body_size);
    }
  };

  DelayLine(Clock& clock, std::function<void(Frame)> deliver)
      : clock_(clock),
        deliver_(std::move(deliver)),
        timer_(clock.new_timer([this] { let_through(); })) {}

  size_t size() const { return frames_.size(); }
  bool empty() const { return frames_.empty(); }

  void hold(Frame frame) {
    frames_.push_back(std::move(frame));
    timer_->set_no_later_than(frames_.front().due);
  }

  void clear() {
    frames_.clear();
    timer_->cancel();
  }

 private:
  void let_through() {
    for (const Instant now = clock_.now(); !empty() && frames_.front().due <= now;) {
      Frame frame = std::move(frames_.front());
      frames_.pop_front();
      deliver_(std::move(frame));
    }
    if (!empty()) {
      timer_->set(frames_.front().due);
    }
  }

  Clock& clock_;
  std::function<void(Frame)> deliver_;
  std::deque<Frame> frames_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
