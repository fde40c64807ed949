#include "os/starvation_guard.h"

#include "os/threads.h"

namespace spillway {
namespace {

constexpr Duration kBeatInterval = 100ms;
constexpr Duration kLongestStarvation = 200ms;
// Enough to accept a call and read its request.
constexpr Duration kLentTurn = 5ms;

bool set_policy(pid_t thread, int policy) {
  const sched_param priority{.sched_priority = policy == SCHED_OTHER ? 0 : 1};
  const int flags = policy == SCHED_OTHER ? 0 : SCHED_RESET_ON_FORK;
  return ::sched_setscheduler(thread, policy | flags, &priority) == 0;
}

}  // namespace

StarvationGuard::StarvationGuard(Clock& clock)
    : clock_(clock),
      loop_thread_(::gettid()),
      beat_timer_(clock.new_timer([this] { beat(); })),
      last_beat_(Instant::max()) {
  beat_timer_->set_soon();
  const SignalsBlocked blocked;
  watcher_ = start_thread("starvation", [this] { watch(); });
}

StarvationGuard::~StarvationGuard() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  stopping_changed_.notify_one();
  watcher_.join();
  give_back();
}

void StarvationGuard::watch() {
  if (!set_policy(0, SCHED_RR)) {
    return;
  }
  std::unique_lock lock(mutex_);
  while (!stopping_changed_.wait_for(lock, kBeatInterval, [this] { return stopping_; })) {
    if (monotonic_now() - kLongestStarvation > last_beat_.load() &&
        ::sched_getscheduler(loop_thread_) == SCHED_OTHER && set_policy(loop_thread_, SCHED_RR)) {
      is_lent_ = true;
    }
  }
}

void StarvationGuard::beat() {
  last_beat_ = monotonic_now();
  const bool begins_turn = is_lent_ && !std::exchange(has_had_its_turn_, true);
  beat_timer_->set(clock_.now() + (begins_turn ? kLentTurn : kBeatInterval));
  if (!begins_turn && !is_urgent_) {
    give_back();
  }
}

void StarvationGuard::set_urgent(bool urgent) {
  is_urgent_ = urgent;
  if (!urgent) {
    give_back();
  }
}

void StarvationGuard::give_back() {
  has_had_its_turn_ = false;
  if (is_lent_.exchange(false)) {
    set_policy(0, SCHED_OTHER);
  }
}

}  // namespace spillway
