#include "pager/process/helper/ring_restrictor.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include "container/ptrace_calls.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/memory/remote_pin.h"
#include "pager/process/tracing/interrupted_call.h"
#include "pager/process/tracing/tracee.h"

namespace spillway {
namespace {

constexpr Duration kCallerStopPatience = 1s;
// From here on, the kernel's errors ask for the call to be made again. Only a tracer sees them.
constexpr int kFirstRestartCode = 512;
// The ring then lies in the program's own pages, which the kernel would have to wait for.
constexpr uint32_t kSetupNoMmap = 1U << 14;

using Restrictions = std::span<const io_uring_restriction>;

Status restrict_ring(const Fd& ring, Restrictions allowed) {
  if (::syscall(SYS_io_uring_register, ring.get(), IORING_REGISTER_RESTRICTIONS, allowed.data(),
                allowed.size()) < 0) {
    return errno_failure("restrict an io_uring");
  }
  return {};
}

// The kernel refuses a restriction that names an operation which it does not have.
Result<unsigned> count_operations(uint16_t kind) {
  io_uring_params parameters{.flags = IORING_SETUP_R_DISABLED};
  const Fd ring(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters)));
  for (unsigned count = UINT8_MAX + 1; ring && count > 0; --count) {
    const io_uring_restriction last{.opcode = kind, .sqe_op = static_cast<uint8_t>(count - 1)};
    if (restrict_ring(ring, {&last, 1})) {
      return count;
    }
    if (errno != EINVAL) {
      break;
    }
  }
  return errno_failure("count the operations of io_uring");
}

Result<std::vector<io_uring_restriction>> all_but_madvise() {
  std::vector<io_uring_restriction> allowed = {
      {.opcode = IORING_RESTRICTION_SQE_FLAGS_ALLOWED, .sqe_flags = UINT8_MAX}};
  for (const uint16_t kind : {IORING_RESTRICTION_REGISTER_OP, IORING_RESTRICTION_SQE_OP}) {
    TRY_ASSIGN(const unsigned count, count_operations(kind));
    for (unsigned operation = 0; operation < count; ++operation) {
      if (kind != IORING_RESTRICTION_SQE_OP || operation != IORING_OP_MADVISE) {
        allowed.push_back({.opcode = kind, .sqe_op = static_cast<uint8_t>(operation)});
      }
    }
  }
  return allowed;
}

bool is_interrupted_setup(const Registers& stopped) {
  return call_number(stopped) == SYS_io_uring_setup && means_interrupted(call_result(stopped));
}

// One io_uring_setup of a thread that is stopped in it.
class RingSetup {
 public:
  RingSetup(CallListener& listener, const Tracer::PtraceStop& stop, pid_t thread)
      : listener_(listener), stop_(stop), thread_(thread) {}

  // False if a signal has taken the thread out of the call, whose arguments then mean nothing.
  Result<bool> read_arguments() {
    Registers stopped{};
    TRY(stop_.with_lasting_thread(thread_, kCallerStopPatience, [&](pid_t) -> Status {
      return trace(PTRACE_GETREGS, thread_, 0, &stopped)
                 ? Status()
                 : errno_failure("read the registers of thread {}", thread_);
    }));
    entries_ = stopped.rdi;
    parameters_ = stopped.rsi;
    return is_interrupted_setup(stopped);
  }

  // Returns the ring's descriptor in the thread's table. An error's code is for the program.
  Result<uint64_t> make_ring(Restrictions allowed) {
    TRY_ASSIGN(const uint32_t wanted, read_flags());
    if ((wanted & kSetupNoMmap) != 0) {
      return Error{EINVAL, "it asked for IORING_SETUP_NO_MMAP"};
    }
    const uint32_t added = IORING_SETUP_R_DISABLED & ~wanted;
    TRY(write_flags(wanted | added));
    Result<uint64_t> ring = make_disabled_ring(allowed, /*then_enable=*/added != 0);
    if (const Result<uint32_t> flags = read_flags()) {
      (void)write_flags(*flags & ~added);
    }
    return ring;
  }

  // Safe even if read_arguments() has failed: within one job, ptrace reaches no next program.
  Status finish(int64_t result) {
    return stop_.with_thread(thread_, kCallerStopPatience, [&](pid_t) -> Status {
      if (Registers now{}; !trace(PTRACE_GETREGS, thread_, 0, &now) || !is_interrupted_setup(now)) {
        return failure("thread {} has left the call", thread_);
      }
      return Tracee::borrow(thread_, Tracee::Filter::kKept, [&](Tracee& tracee) {
        tracee.set_call_result(result);
        return Status();
      });
    });
  }

 private:
  uintptr_t flags_address() const { return parameters_ + offsetof(io_uring_params, flags); }

  Result<uint32_t> read_flags() const {
    uint32_t flags = 0;
    TRY(read_memory(thread_, flags_address(), std::as_writable_bytes(std::span(&flags, 1))));
    return flags;
  }

  Status write_flags(uint32_t flags) const {
    return write_memory(thread_, flags_address(), std::as_bytes(std::span(&flags, 1)));
  }

  // A program can pose as being in this call. If its own filter denies io_uring, that must hold.
  Status with_tracee(const std::function<Status(Tracee&)>& job) const {
    return stop_.with_thread(thread_, kCallerStopPatience, [&](pid_t) {
      return Tracee::borrow(thread_, Tracee::Filter::kKept, job);
    });
  }

  Result<uint64_t> make_disabled_ring(Restrictions allowed, bool then_enable) const {
    // The tracer must not wait for a page, since whoever would bring it may wait for the tracer.
    const auto pin = RemotePin::take(thread_, {parameters_, parameters_ + sizeof(io_uring_params)});
    if (!pin) {
      return Error{EFAULT, pin.error().message};
    }
    uint64_t number = 0;
    TRY(with_tracee([&](Tracee& tracee) -> Status {
      const auto set_up = [&] {
        return tracee.call({SYS_io_uring_setup, {entries_, parameters_}});
      };
      TRY_ASSIGN(number, listener_.admit(thread_, set_up));
      const Result<Fd> ring = borrow_descriptor(thread_, static_cast<int>(number));
      // The thread that enables a ring becomes its single issuer, if it is to have one.
      const SystemCall enable{SYS_io_uring_register, {number, IORING_REGISTER_ENABLE_RINGS}};
      if (!ring || !restrict_ring(*ring, allowed) || (then_enable && !tracee.call(enable))) {
        (void)tracee.call({SYS_close, {number}});
        return Error{ENOSYS, "its ring could not be restricted"};
      }
      return {};
    }));
    return number;
  }

  CallListener& listener_;
  const Tracer::PtraceStop& stop_;
  const pid_t thread_;
  uint64_t entries_ = 0;
  uintptr_t parameters_ = 0;
};

}  // namespace

// The stop withdraws the call from the listener. Unless it is finished here, it comes again.
void RingRestrictor::serve(CallListener& listener, const CallListener::Call& call) {
  const auto process = static_cast<pid_t>(status_number(call.thread, "Tgid"));
  if (allowed_.empty()) {
    allowed_ = all_but_madvise().value_or({});
  }
  if (allowed_.empty() || process == 0 || !listener.is_waiting(call)) {
    return listener.refuse(call, ENOSYS);
  }
  const Tracer::PtraceStop stop = tracer_.stop(process, "while it sets up an io_uring");
  RingSetup setup(listener, stop, call.thread);
  const Result<bool> in_call = setup.read_arguments();
  if (in_call && *in_call) {
    const Result<uint64_t> ring = setup.make_ring(allowed_);
    if (!ring) {
      spdlog::debug("thread {} gets no io_uring: {}", call.thread, ring.error().message);
    }
    const int error = ring || ring.error().code == 0 ? ENOSYS : ring.error().code;
    if (error < kFirstRestartCode) {
      (void)setup.finish(ring ? static_cast<int64_t>(*ring) : -error);
    }
  } else if (!in_call && in_call.error().code != ETIMEDOUT && !setup.finish(-ENOSYS)) {
    listener.refuse(call, ENOSYS);  // Another tracer has the thread.
  }
}

}  // namespace spillway
