#include "membership/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

namespace spillway {

Membership::Membership(EventLoop& loop, MembershipOptions options, std::function<void()> on_change)
    : options_(std::move(options)), on_change_(std::move(on_change)) {
  if (options_.dns) {
    accept(options_.dns->resolve());
    resolver_ =
        std::jthread([this, &loop](const std::stop_token& stop) { keep_resolving(stop, loop); });
  }
}

std::vector<Candidate> Membership::candidates() const {
  std::vector<Candidate> all = options_.peers;
  for (const Address& address : resolved_) {
    if (std::ranges::count(options_.peers, address, &Candidate::address) == 0) {
      all.push_back({.address = address});
    }
  }
  return all;
}

void Membership::keep_resolving(const std::stop_token& stop, EventLoop& loop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleeper;
  const auto stopped = [&] { return stop.stop_requested(); };
  while (!sleeper.wait_for(lock, stop, options_.dns_interval, stopped)) {
    loop.post([this, stop, answer = options_.dns->resolve()] {
      // Only the destructor requests a stop.
      if (!stop.stop_requested() && accept(answer)) {
        on_change_();
      }
    });
  }
}

bool Membership::accept(Result<std::vector<Address>> answer) {
  const bool was_failing = std::exchange(failing_, !answer);
  if (failing_ && !was_failing) {
    spdlog::warn("{}; keeping the {} peers that it last gave", answer.error().message,
                 resolved_.size());
  }
  if (failing_ || *answer == resolved_) {
    return false;
  }
  resolved_ = *std::move(answer);
  spdlog::info("{} now names {} peers", options_.dns->name, resolved_.size());
  return true;
}

}  // namespace spillway
