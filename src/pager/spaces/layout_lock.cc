#include "pager/spaces/layout_lock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <utility>

namespace spillway::pager {
namespace {

constexpr Duration kSpinFor = 40us;

}  // namespace

LayoutLock::Ioctl::Ioctl(LayoutLock& lock, Kind kind) : lock_(lock), kind_(kind) {
  lock_.ioctls_[kind].enter();
  lock_.lock_shared();
}

LayoutLock::Ioctl::~Ioctl() {
  done();
  lock_.unlock_shared();
}

void LayoutLock::Ioctl::done() {
  if (!std::exchange(done_, true)) {
    lock_.ioctls_[kind_].leave();
  }
}

void LayoutLock::lock() {
  turn_.lock();
  upgrade();
}

void LayoutLock::unlock() {
  map_users_.open();
  ioctls_[kCopy].open();
  ioctls_[kMove].open();
  turn_.unlock();
}

// A move takes as long as several copies, which may as well go on until it has ended.
void LayoutLock::pause_ioctls() {
  ioctls_[kMove].close();
  ioctls_[kCopy].close();
}

void LayoutLock::upgrade() {
  pause_ioctls();
  map_users_.close();
}

void LayoutLock::Gate::enter() {
  while ((state_.fetch_add(1) & kClosed) != 0) {
    leave();
    wait_until(kClosed, 0);
  }
}

void LayoutLock::Gate::leave() {
  if (state_.fetch_sub(1) == kClosed + 1) {
    wake_sleepers();
  }
}

void LayoutLock::Gate::close() {
  if ((state_.fetch_or(kClosed) & kClosed) == 0) {
    wait_until(~kClosed, 0);
  }
}

void LayoutLock::Gate::open() {
  if ((state_ & kClosed) != 0) {
    state_ &= ~kClosed;
    wake_sleepers();
  }
}

// It spins for about as long as sleeping and being woken would take.
void LayoutLock::Gate::wait_until(uint32_t mask, uint32_t value) {
  const Instant sleep_at = monotonic_now() + kSpinFor;
  for (uint32_t state = state_; (state & mask) != value; state = state_) {
    if (monotonic_now() < sleep_at) {
      _mm_pause();
    } else {
      ++sleepers_;
      ::syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, state, nullptr);
      --sleepers_;
    }
  }
}

void LayoutLock::Gate::wake_sleepers() {
  if (sleepers_ > 0) {
    ::syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }
}

}  // namespace spillway::pager
