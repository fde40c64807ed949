#include "pager/faults/pinned_handler.h"

#include <poll.h>

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

// Opening a ring takes as long as two faults.
constexpr uint64_t kStepsBeforeRing = 12;
// Without a ring, other threads' faults can keep a handler from noticing that its own thread has
// moved to another core.
constexpr uint64_t kStepsBetweenLooks = 64;
constexpr Duration kYieldFor = 40us;
constexpr int kLongestSleepMilliseconds = 10;

void set_policy(pid_t thread, int policy) {
  const sched_param none{};
  ::sched_setscheduler(thread, policy, &none);
}

}  // namespace

PinnedHandler::PinnedHandler(SpaceRegistry::Pointer space, pid_t inner_thread, pid_t thread,
                             std::optional<FaultSampler> sampler)
    : space_(std::move(space)),
      inner_thread_(inner_thread),
      thread_(thread),
      self_(::gettid()),
      stat_(open_thread_stat(thread)),
      sampler_(std::move(sampler)) {
  if (sampler_) {
    sampler_->ring.latest();  // That fault has been served.
  }
}

bool PinnedHandler::wait_for_fault(WaitMode wait_mode, const std::function<void()>& wake) {
  const uint64_t step = steps_++;
  if ((step == 0 || (!sampler_ && step % kStepsBetweenLooks == 0)) && !follow()) {
    return false;
  }
  if (!sampler_ && step == kStepsBeforeRing) {
    if (auto ring = FaultRing::open(thread_)) {
      sampler_ = FaultSampler{*std::move(ring)};
    }
  }
  if (wait_mode == WaitMode::kYield) {
    leave_idle_class();
  } else {
    heard_at_ = monotonic_now();
    if (!std::exchange(idle_, true)) {
      set_policy(0, SCHED_IDLE);
    }
  }
  has_work_ = false;
  wake();
  const bool wanted = (idle_ ? sees_fault() : yield_until_fault()) || sleep_until_fault();
  heard_at_ = idle_ ? monotonic_now() : Instant::max();
  has_work_ = true;
  return wanted && !dismissed_;
}

void PinnedHandler::leave_idle_class() {
  if (std::exchange(idle_, false)) {
    set_policy(0, SCHED_OTHER);
    heard_at_ = Instant::max();
  }
}

// Moves to the core on which the thread last ran.
bool PinnedHandler::follow() {
  const auto stat = read_stat(stat_);
  if (!stat || std::exchange(cpu_, stat->cpu) == stat->cpu) {
    return stat.has_value();
  }
  return pin_to_cpu(0, cpu_);
}

bool PinnedHandler::sees_fault() {
  hint_ = sampler_ ? sampler_->ring.latest() : std::nullopt;
  return sampler_ ? hint_.has_value() : space_->process().uffd().has_message();
}

bool PinnedHandler::yield_until_fault() {
  for (const Instant until = monotonic_now() + kYieldFor; !sees_fault(); ::sched_yield()) {
    if (monotonic_now() > until) {
      return false;
    }
  }
  return true;
}

// If we are running and there is no fault, the thread has probably been woken elsewhere.
bool PinnedHandler::sleep_until_fault() {
  if (dismissed_ || !follow()) {
    return false;
  }
  if (sees_fault()) {
    return true;
  }
  pollfd message{space_->process().uffd().fd().get(), POLLIN};
  const bool woken = ::poll(&message, 1, kLongestSleepMilliseconds) > 0;
  return sees_fault() || woken;
}

Duration PinnedHandler::unheard_for(Instant now) const {
  const Instant since = heard_at_;
  return since < now ? now - since : 0s;
}

void PinnedHandler::dismiss(const cpu_set_t& cores) {
  dismissed_ = true;
  ::sched_setaffinity(self_, sizeof cores, &cores);
  set_policy(self_, SCHED_OTHER);
}

}  // namespace spillway::pager
