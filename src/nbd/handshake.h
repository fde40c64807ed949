#pragma once

#include <string>
#include <string_view>

#include "block/nbd_wire.h"

namespace spillway::nbd {

// The server's side of fixed newstyle negotiation, for one export with the default name. It does no
// I/O: the caller sends the Greeting, and then the output.
class Handshake {
 public:
  enum class Phase : uint8_t { kGreeted, kHaggling, kTransmission, kAborted };

  static constexpr uint32_t kMaxOptionLength = 8 * kKiB;

  explicit Handshake(uint64_t device_size) : export_{.size = device_size} {}

  // Takes one message from the front of `input` and returns its length, or zero if it is not all
  // there yet. After an error the connection must close.
  Result<size_t> consume(std::string_view input);

  std::string take_output() { return std::exchange(output_, {}); }

  Phase phase() const { return phase_; }
  bool structured_replies() const { return structured_replies_; }

 private:
  Result<size_t> consume_flags(std::string_view input);
  Result<size_t> consume_option(std::string_view input);
  Status enter_by_name(std::string_view name);
  void handle(Option option, std::string_view data);
  void describe_export(Option option, std::string_view data);
  void answer(Option option, Answer type, std::string_view data = {});

  Export export_;
  std::string output_;
  Phase phase_ = Phase::kGreeted;
  bool pad_with_zeroes_ = true;
  bool structured_replies_ = false;
};

}  // namespace spillway::nbd
