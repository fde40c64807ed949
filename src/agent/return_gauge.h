#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "agent/return_probe.h"

namespace spillway {

// Knows how fast local loans could come back, by running a ReturnProbe now and then on a thread of
// its own. The rate starts at zero, and rises within milliseconds to what the first probe proves.
// A steady disk is measured seldom, to spare it, and one whose speed changes is measured often.
class ReturnGauge {
 public:
  // `on_change` is called from the loop, which must not turn after this is destroyed.
  ReturnGauge(EventLoop& loop, ReturnProbe::Settings settings, std::function<void()> on_change)
      : loop_(loop), settings_(std::move(settings)), on_change_(std::move(on_change)) {}
  ~ReturnGauge();

  uint64_t rate() const { return rate_; }  // Bytes a second.
  bool is_probing() const { return thread_.joinable(); }
  bool has_measured() const { return has_measured_; }

  void renew_if_due();
  // Leaves the disk to those who need it now. The probe is then tried again soon.
  void cancel() { cancelled_ = true; }
  // Brings the next measurement forward, since the last one may have been wrong.
  void doubt();

 private:
  void run_probe();
  void raise_to(uint64_t proved);
  void finish(const Result<uint64_t>& outcome);

  EventLoop& loop_;
  const ReturnProbe::Settings settings_;
  const std::function<void()> on_change_;
  uint64_t rate_ = 0;
  uint64_t last_rate_ = 0;  // Of the last probe that was believed.
  bool has_measured_ = false;
  bool is_confirming_fall_ = false;
  Instant due_{};
  Duration interval_{};
  std::atomic<bool> cancelled_ = false;
  std::thread thread_;
};

}  // namespace spillway
