#include "pager/referrals.h"

#include <sys/syscall.h>

namespace spillway::pager {
namespace {

constexpr size_t kMostQueuedCalls = 1 << 16;

}  // namespace

Referrals::Referrals(Source source, Tracer& tracer, Splices& splices)
    : splices_(splices),
      ring_restrictor_(tracer),
      listener_(std::move(source.listener), std::bind_front(&Referrals::dispatch, this)) {
  if (source.tenure == call_ban::Tenure::kForLife) {
    splices_.begin_listening();
  }
}

// The worker uses the listener, whose thread uses the worker.
Referrals::~Referrals() {
  std::unique_lock lock(mutex_);
  const std::unique_ptr<Worker> worker = std::move(worker_);
  lock.unlock();
}

void Referrals::dispatch(const CallListener::Call& call) {
  switch (call_ban::native_number(call)) {
    case SYS_io_uring_setup:
      return enqueue(call, [this, call] { ring_restrictor_.serve(listener_, call); });
    case SYS_vmsplice:
      return enqueue(call, [this, call] {
        if (listener_.is_waiting(call)) {
          splices_.note(call);
          listener_.let_through(call);
        }
      });
    default:
      return listener_.refuse(call, ENOSYS);
  }
}

void Referrals::enqueue(const CallListener::Call& call, std::function<void()> serve) {
  const std::lock_guard lock(mutex_);
  if (!worker_ || queued_ == kMostQueuedCalls) {
    return listener_.refuse(call, ENOSYS);
  }
  ++queued_;
  worker_->add_task([this, serve = std::move(serve)] {
    serve();
    const std::lock_guard again(mutex_);
    --queued_;
  });
}

}  // namespace spillway::pager
