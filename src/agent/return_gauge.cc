#include "agent/return_gauge.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "os/threads.h"

namespace spillway {
namespace {

// A moment's stall must neither call every loan, nor keep the first ones small for long.
constexpr Duration kConfirmAfter = 2s;
constexpr Duration kShortestProbeInterval = 10s;
constexpr Duration kLongestProbeInterval = 2min;
// Two rates agree if they differ by no more than this part of the larger.
constexpr uint64_t kAgreementDivisor = 4;

bool rates_agree(uint64_t one, uint64_t other) {
  const auto [less, more] = std::minmax(one, other);
  return more - less <= more / kAgreementDivisor;
}

}  // namespace

ReturnGauge::~ReturnGauge() {
  cancel();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void ReturnGauge::renew_if_due() {
  if (loop_.now() < due_) {
    return;
  }
  if (is_probing()) {
    return finish(failure("the disk has not finished the last probe's writes"));
  }
  cancelled_ = false;
  due_ = loop_.now() + kConfirmAfter;
  thread_ = start_thread("return-probe", [this] {
    run_probe();
    ::malloc_trim(0);  // An idle agent keeps none of its host's memory.
    loop_.post([this] { thread_.join(); });
  });
}

void ReturnGauge::run_probe() {
  ReturnProbe probe(settings_);
  const auto outcome = probe.run(
      cancelled_, [this](uint64_t proved) { loop_.post([this, proved] { raise_to(proved); }); });
  loop_.post([this, outcome] { finish(outcome); });
}

void ReturnGauge::doubt() {
  due_ = std::min(due_, loop_.now() + kShortestProbeInterval);
}

void ReturnGauge::raise_to(uint64_t proved) {
  if (proved > rate_) {
    rate_ = proved;
    on_change_();
  }
}

void ReturnGauge::finish(const Result<uint64_t>& outcome) {
  if (!outcome && outcome.error().code == ECANCELED) {
    return;
  }
  const uint64_t found = outcome ? *outcome : 0;
  const bool is_first = !std::exchange(has_measured_, true);
  const bool is_news = is_first || !rates_agree(last_rate_, found);
  is_confirming_fall_ = is_news && found < last_rate_ && !is_confirming_fall_;
  if (is_confirming_fall_) {
    due_ = loop_.now() + kConfirmAfter;
    return;
  }
  rate_ = found;
  last_rate_ = found;
  interval_ = is_news ? kShortestProbeInterval : std::min(2 * interval_, kLongestProbeInterval);
  due_ = loop_.now() + (is_first ? kConfirmAfter : interval_);
  if (is_news && outcome) {
    spdlog::info("local loans can come back at {}/s, going by a probe of the disk",
                 format_size(rate_));
  } else if (is_news) {
    spdlog::warn("making no local loans, since they could not come back in time: {}",
                 outcome.error().message);
  }
  on_change_();
}

}  // namespace spillway
