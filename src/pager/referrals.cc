#include "pager/referrals.h"

#include <sys/syscall.h>

#include <thread>

#include "container/procfs.h"
#include "pager/process/helper/room_for_helper.h"

namespace spillway::pager {
namespace {

constexpr size_t kMostQueuedCalls = 1 << 16;
constexpr Duration kTimeForTraceme = 250ms;

}  // namespace

Referrals::Referrals(Fd listener, Tracer& tracer, Splices& splices, AttachGate& gate,
                     HelperRemover remove_helper, XdpBuffers::EvictionPauser pause_eviction)
    : tracer_(tracer),
      splices_(splices),
      gate_(gate),
      remove_helper_(std::move(remove_helper)),
      ring_restrictor_(tracer),
      xdp_buffers_(std::move(pause_eviction)),
      listener_(std::move(listener), std::bind_front(&Referrals::dispatch, this)) {
  splices_
      .begin_listening();  // Only a filter that was set before the program began has a listener.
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
          splices_.admit(call) ? listener_.let_through(call) : listener_.refuse(call, ENOMEM);
        }
      });
    case SYS_unshare:
    case SYS_setns:
    case SYS_seccomp:
      return enqueue(call, [this, call] { let_through_without_helper(call); });
    case SYS_mlockall:
      return enqueue(call, [this, call] {
        return helper_could_fail_mlockall(call.thread) ? let_through_without_helper(call)
                                                       : listener_.let_through(call);
      });
    case SYS_setsockopt:
      return enqueue(call, [this, call] { xdp_buffers_.serve(listener_, call); });
    case SYS_ptrace:
      return enqueue(call, [this, call] { let_through_between_stops(call); });
    default:
      return listener_.refuse(call, ENOSYS);
  }
}

// The scanner gives the process another helper afterwards. Its faults are served meanwhile.
void Referrals::let_through_without_helper(const CallListener::Call& call) {
  const auto process = static_cast<pid_t>(status_number(call.thread, "Tgid"));
  if (listener_.is_waiting(call)) {
    gate_.close(process);
    // An mlockall() that fails is better than a process that is never paged again.
    if (call.number != SYS_mlockall ||
        (is_too_large_to_lock(call.thread) && !might_get_no_new_helper(call.thread))) {
      remove_helper_(process);
    }
    listener_.let_through(call);
    gate_.reopen(process);
  }
}

// PTRACE_TRACEME fails in a thread that the pager has seized and has yet to interrupt. If a stop is
// under way, that withdraws the call, which comes again afterwards.
void Referrals::let_through_between_stops(const CallListener::Call& call) {
  const auto process = static_cast<pid_t>(status_number(call.thread, "Tgid"));
  const auto wait_until = [](const auto& done) {
    for (const Instant deadline = monotonic_now() + kTimeForTraceme;
         !done() && monotonic_now() < deadline;) {
      std::this_thread::sleep_for(50us);
    }
  };
  const auto has_ended = [&] {
    const auto now = sleeping_call(call.thread);
    return status_number(call.thread, "TracerPid") != 0 || (now && now->number != SYS_ptrace);
  };
  const auto make_call = [&] {
    listener_.let_through(call);
    wait_until(has_ended);
  };
  wait_until(
      [&] { return !listener_.is_waiting(call) || tracer_.between_stops(process, make_call); });
  listener_.let_through(call);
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
