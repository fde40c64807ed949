#pragma once

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "sim/world/world.h"

namespace spillway::sim {

// While it lives, each line of the log begins with the simulated seconds since it was made.
class LogClock {
 public:
  explicit LogClock(const World& world) {
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<Seconds>('*', world, world.now()).set_pattern("%* %l: %v");
    spdlog::set_formatter(std::move(formatter));
  }
  ~LogClock() { spdlog::set_pattern("%l: %v"); }

 private:
  class Seconds final : public spdlog::custom_flag_formatter {
   public:
    Seconds(const World& world, Instant start) : world_(world), start_(start) {}

    void format(const spdlog::details::log_msg&, const std::tm&,
                spdlog::memory_buf_t& line) override {
      fmt::format_to(std::back_inserter(line), "{:11.6f}", (world_.now() - start_) / 1.0s);
    }
    std::unique_ptr<custom_flag_formatter> clone() const override {
      return std::make_unique<Seconds>(world_, start_);
    }

   private:
    const World& world_;
    Instant start_;
  };
};

}  // namespace spillway::sim
