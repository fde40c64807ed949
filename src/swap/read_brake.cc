#include "swap/read_brake.h"

namespace spillway::swap {
namespace {

constexpr Duration kHeldReadsCheckInterval = 1ms;
constexpr Duration kLongestHoldOfARead = 100ms;

}  // namespace

ReadBrake::ReadBrake(Clock& clock, block::Device& inner,
                     const std::atomic<Instant>& reads_wait_until)
    : clock_(clock),
      inner_(inner),
      reads_wait_until_(reads_wait_until),
      check_(clock.new_timer([this] { release_if_due(); })) {}

void ReadBrake::submit(block::Request request) {
  if (request.operation != block::Operation::kRead || reads_wait_until_.load() <= clock_.now()) {
    return inner_.submit(std::move(request));
  }
  if (held_.empty()) {
    held_since_ = clock_.now();
    check_->set(held_since_ + kHeldReadsCheckInterval);
  }
  held_.push_back(std::move(request));
}

void ReadBrake::release_if_due() {
  const Instant now = clock_.now();
  if (now < std::min(reads_wait_until_.load(), held_since_ + kLongestHoldOfARead)) {
    return check_->set(now + std::max(kHeldReadsCheckInterval, (now - held_since_) / 4));
  }
  for (; !held_.empty(); held_.pop_front()) {
    inner_.submit(std::move(held_.front()));
  }
}

}  // namespace spillway::swap
