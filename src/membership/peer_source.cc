#include "membership/peer_source.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "os/threads.h"

namespace spillway {

bool PeerSource::Follower::sleep(Duration duration) const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_, duration, [] { return false; });
  return !stop_.stop_requested();
}

void PeerSource::Follower::post(std::function<void()> action) const {
  source_.loop_.post([stop = stop_, action = std::move(action)] {
    if (!stop.stop_requested()) {  // Only the source's destructor requests a stop.
      action();
    }
  });
}

void PeerSource::Follower::tell(Answer answer) const {
  post([&source = source_, answer = std::move(answer)] {
    if (source.accept(answer)) {
      source.on_change_();
    }
  });
}

bool PeerSource::accept(Answer answer) {
  const bool was_failing = std::exchange(failing_, !answer);
  if (failing_ && !was_failing) {
    spdlog::warn(
        "{}: {}. Paging goes on with the {} peers that it last named, but hosts that join or leave "
        "go unnoticed until that is mended",
        name_, answer.error().message, candidates_.size());
  } else if (was_failing && !failing_) {
    spdlog::info("{} answers again", name_);
  }
  if (failing_ || *answer == candidates_) {
    return false;
  }
  candidates_ = *std::move(answer);
  spdlog::info("{} names {} peers", name_, candidates_.size());
  return true;
}

void PeerSource::start(std::function<void(const Follower&)> follow) {
  const SignalsBlocked blocked;
  thread_ = std::jthread([this, follow = std::move(follow)](std::stop_token stop) {
    follow(Follower(*this, std::move(stop)));
  });
}

}  // namespace spillway
