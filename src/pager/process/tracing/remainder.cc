#include "pager/process/tracing/remainder.h"

#include <linux/futex.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>

#include "container/procfs.h"
#include "container/ptrace_calls.h"
#include "os/threads.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/tracing/interrupted_call.h"
#include "pager/process/tracing/seccomp_filters.h"
#include "pager/process/tracing/timed_wait.h"

namespace spillway {
namespace {

constexpr uint64_t kRedZoneBytes = 128;
constexpr int64_t kMillisecondsBetweenLooks = 20;
// Its page may leave again each time, or the program may have unmapped it.
constexpr int kMostFaultsForACount = 100;

// Replaces the word at `address` with what `change` makes of it.
bool change_word(pid_t thread, uintptr_t address, const auto& change) {
  uint64_t word = 0;
  return read_arguments(thread, address, std::as_writable_bytes(std::span(&word, 1))) &&
         trace(PTRACE_POKEDATA, thread, address, change(word));
}

// Makes the page present and writable, on a thread of its own, since the tracer must not wait for
// that. The kernel does it before it finds that there is nothing to copy. So no byte is written,
// even if an exec has given the id to another program by then.
std::shared_future<void> fault_in_for_writing(pid_t thread, uintptr_t address) {
  std::packaged_task<void()> fault_in([thread, address] {
    const iovec nowhere{nullptr, 1};
    const iovec theirs{reinterpret_cast<void*>(address), 1};
    ::process_vm_writev(thread, &nowhere, 1, &theirs, 1, 0);
  });
  std::shared_future<void> done = fault_in.get_future();
  start_thread("fault-in", std::move(fault_in)).detach();
  return done;
}

uint64_t advice_that_fills(pid_t thread, uintptr_t address) {
  const auto view = MemoryView::open(thread);
  const auto mapping = view ? view->mapping_from(address) : std::nullopt;
  return mapping && (mapping->protection & PROT_WRITE) == 0 ? MADV_POPULATE_READ
                                                            : MADV_POPULATE_WRITE;
}

std::optional<uintptr_t> awaited_mutex(const Registers& call) {
  return mutex_awaited_by(call_number(call), {call.rdi, call.rsi, call.rdx, call.r10, call.r8});
}

}  // namespace

bool take_interruption_from_socket(pid_t thread, const Registers& stopped) {
  const long done = call_result(stopped);
  if (!in_system_call(stopped) || call_number(stopped) != SYS_recvmmsg || done <= 0 ||
      done >= static_cast<uint32_t>(stopped.rdx) ||
      (stopped.r10 & (MSG_DONTWAIT | MSG_WAITFORONE)) != 0 ||
      is_about_to_restart(thread, stopped)) {
    return true;
  }
  const auto socket = OpenFile::of(thread, stopped.rdi);
  const bool has_waited = socket && socket->is_blocking() && (socket->events() & POLLHUP) == 0;
  const int error = has_waited ? socket->socket_option(SO_ERROR) : 0;
  return error == 0 || means_interrupted(-error);
}

std::optional<Remainder> Remainder::of(pid_t thread, const Registers& stopped) {
  if (!in_system_call(stopped) || is_about_to_restart(thread, stopped)) {
    return std::nullopt;
  }
  Remainder remainder(thread, stopped);
  // With a timeout, that is. Started again, it would end in EALREADY instead of EINPROGRESS.
  if (call_number(stopped) == SYS_connect && call_result(stopped) == -EINTR) {
    remainder.step_ = Step::kConnect;
  } else if (awaited_mutex(stopped) && call_result(stopped) == kRestartAlways) {
    remainder.step_ = Step::kTouchMutex;
  } else if (means_interrupted(call_result(stopped)) && has_outlasted_timeout(thread, stopped)) {
    remainder.step_ = Step::kRepeat;
  } else if (!remainder.begin_transfer()) {
    return std::nullopt;
  }
  remainder.start_timeout();
  return remainder;
}

std::optional<Remainder> Remainder::of_filling(pid_t thread, const Registers& stopped) {
  if (!in_system_call(stopped) || call_number(stopped) != SYS_mremap || call_result(stopped) < 0) {
    return of(thread, stopped);
  }
  Remainder remainder(thread, stopped);
  remainder.step_ = Step::kFill;
  return remainder;
}

// False if there is nothing to do.
bool Remainder::begin_transfer() {
  const auto next = next_transfer(thread_, outcome_);
  if (next && next->file) {
    file_ = next->file->identity();
  }
  // Nothing tells how much of a recvmmsg()'s own timeout has passed.
  return next && (call_number(outcome_) != SYS_recvmmsg || outcome_.r8 == 0);
}

uint64_t Remainder::descriptor() const {
  const int number = call_number(outcome_);
  return number == SYS_splice || number == SYS_copy_file_range ? outcome_.rdx : outcome_.rdi;
}

void Remainder::start_timeout() {
  if (const auto timeout = timeout_of(thread_, outcome_)) {
    deadline_ = step_ == Step::kRepeat ? Instant() : monotonic_now() + timeout->after;
    result_at_deadline_ = timeout->result;
  }
}

bool Remainder::belongs_to(const Registers& stopped) const {
  const auto place = [](const Registers& at) {
    return std::tuple(at.rip, at.rsp, at.orig_rax, at.rax);
  };
  return place(stopped) == place(outcome_);
}

bool Remainder::is_writing() {
  if (faulted_in_.valid() && faulted_in_.wait_for(0s) != std::future_status::ready) {
    return true;
  }
  if (uncounted_ != 0 &&
      change_word(thread_, count_address_, [this](uint64_t word) { return word + uncounted_; })) {
    uncounted_ = 0;
  }
  if (uncounted_ == 0 || faults_left_ == 0) {
    return false;
  }
  --faults_left_;
  faulted_in_ = fault_in_for_writing(thread_, count_address_);
  return true;
}

std::optional<Registers> Remainder::begin_step() {
  // As in Linux, a message whose length cannot be stored does not count as sent.
  if (std::exchange(uncounted_, 0) != 0) {
    outcome_.rax = call_result(outcome_) > 1 ? call_result(outcome_) - 1 : -EFAULT;
    over_ = true;
  }
  is_overdue_ = !over_ && deadline_ && monotonic_now() > *deadline_ &&
                !is_splice_with_ready_socket(thread_, outcome_);
  const std::optional<SystemCall> call = over_ ? std::nullopt : choose_step();
  if (!call) {
    over_ = true;
    return std::nullopt;
  }
  Registers step = outcome_;
  step.rip -= kSyscallInstructionBytes;
  step.orig_rax = -1;
  step.rax = call->number;
  std::tie(step.rdi, step.rsi, step.rdx, step.r10, step.r8, step.r9) =
      std::tuple_cat(call->arguments);
  return step;
}

std::optional<SystemCall> Remainder::choose_step() {
  if (step_ == Step::kConnect || step_ == Step::kRepeat) {
    const Registers& call = outcome_;
    return SystemCall{call_number(call),
                      {call.rdi, call.rsi, call.rdx, call.r10, call.r8, call.r9}};
  }
  if (step_ == Step::kFill) {
    const SystemCall fill{SYS_madvise,
                          {outcome_.rax, outcome_.rdx, advice_that_fills(thread_, outcome_.rax)}};
    return SeccompFilters::of(thread_).forbid(fill, outcome_.rip) ? std::nullopt
                                                                  : std::optional(fill);
  }
  // The wait starts again by itself, but fails if its page is out. This only reads the word.
  if (const auto word = step_ == Step::kTouchMutex ? awaited_mutex(outcome_) : std::nullopt) {
    const SystemCall touch{SYS_futex, {*word, FUTEX_CMP_REQUEUE_PRIVATE, 0, 0, *word, ~0U}};
    return SeccompFilters::of(thread_).forbid(touch, outcome_.rip) ? std::nullopt
                                                                   : std::optional(touch);
  }
  std::optional<NextTransfer> next = next_transfer(thread_, outcome_);
  if (!next || (next->file && next->file->identity() != file_)) {
    return std::nullopt;
  }
  step_ = Step::kTransfer;
  count_address_ = next->count_address;
  replaces_result_ = next->replaces_result;
  const auto allowed = [filters = SeccompFilters::of(thread_), this](const SystemCall& call) {
    return !filters.forbid(call, outcome_.rip);
  };
  if (!next->file) {
    return allowed(next->call) ? std::optional(next->call) : std::nullopt;
  }
  const OpenFile& file = *next->file;
  const int number = call_number(outcome_);
  const bool reads = next->direction == OpenFile::Direction::kRead;
  timeout_is_per_wait_ = (!reads && file.is_unix_socket()) || number == SYS_sendfile ||
                         number == SYS_splice || number == SYS_sendmmsg || number == SYS_recvmmsg;
  // A call that has moved something leaves the socket's error for the next, but a step that has
  // moved nothing would take it. So a step begins only when it can move something.
  takes_socket_error_ = file.is_socket() && number != SYS_sendmmsg &&
                        (number == SYS_recvmmsg || !file.is_unix_socket());
  // TCP wakes a reader only when its whole low-water mark is queued, and the first part is no
  // longer. So the rest never sleeps in the socket, but looks again and again.
  keeps_looking_ = takes_socket_error_ && next->call.number == SYS_recvfrom && !replaces_result_ &&
                   file.socket_option(SO_RCVLOWAT) > 1;
  if (keeps_looking_) {
    next->call.arguments[3] |= MSG_DONTWAIT;
  }
  if (takes_socket_error_) {
    const int events = file.events();
    const int16_t wanted = reads ? POLLIN : POLLOUT;
    // Other errors than those of a broken connection are notices, as of MSG_ZEROCOPY.
    if (((events & POLLHUP) != 0 || ((events & POLLERR) != 0 && number == SYS_recvmmsg)) &&
        !(reads && file.has_bytes_to_read())) {
      return std::nullopt;
    }
    const auto wait = (events & wanted) == 0 && !has_waited_ && !is_overdue_ && file.is_blocking()
                          ? wait_for(wanted)
                          : std::nullopt;
    if (wait && allowed(*wait)) {
      step_ = Step::kWait;
      return wait;
    }
    keeps_looking_ = keeps_looking_ && (has_waited_ || (events & wanted) != 0);
  }
  // A strict filter of the program's own may know only the call that it made.
  if (!allowed(next->call) && next->call.number == SYS_sendto) {
    next->call.number = SYS_write;
  }
  return allowed(next->call) ? std::optional(next->call) : std::nullopt;
}

// Its argument lies on the stack, where the frame of a signal would.
std::optional<SystemCall> Remainder::wait_for(int16_t event) const {
  const uintptr_t address =
      round_down(outcome_.rsp - kRedZoneBytes, sizeof(pollfd)) - sizeof(pollfd);
  const auto wanted = std::bit_cast<uint64_t>(pollfd{static_cast<int>(descriptor()), event});
  if (!change_word(thread_, address, [&](uint64_t) { return wanted; })) {
    return std::nullopt;
  }
  int64_t milliseconds =
      deadline_ ? std::clamp<int64_t>((*deadline_ - monotonic_now()) / 1ms + 1, 0, INT_MAX) : -1;
  if (keeps_looking_ && (milliseconds < 0 || milliseconds > kMillisecondsBetweenLooks)) {
    milliseconds = kMillisecondsBetweenLooks;
  }
  return SystemCall{SYS_poll, {address, 1, static_cast<uint64_t>(milliseconds)}};
}

// The call cannot be skipped, since a filter of the program's would see that as an unknown call.
void Remainder::enter_step() const {
  if (is_overdue_) {
    trace(PTRACE_INTERRUPT, thread_);
  }
  if (step_ != Step::kTransfer || !file_) {
    return;
  }
  const auto file = OpenFile::of(thread_, descriptor());
  if (Registers step{};
      (!file || file->identity() != file_) && trace(PTRACE_GETREGS, thread_, 0, &step)) {
    step.rdi = -1;
    trace(PTRACE_SETREGS, thread_, 0, &step);
  }
}

void Remainder::end_step(long result, bool stopped_again) {
  if (is_overdue_ && means_interrupted(result)) {
    outcome_.rax = step_ == Step::kTransfer ? outcome_.rax : result_at_deadline_;
    over_ = true;
    return;
  }
  if (keeps_looking_ && !is_overdue_ && (step_ == Step::kWait || result == -EAGAIN)) {
    has_waited_ = step_ == Step::kWait;
    return;
  }
  // A signal that ended the step is met before the next. And a stop is often made to find memory.
  if (means_interrupted(result) || (stopped_again && (result == -EFAULT || result == -ENOMEM))) {
    return;
  }
  has_waited_ = step_ == Step::kWait;
  if (step_ == Step::kWait) {
    over_ = result == 0;
  } else if (step_ == Step::kFill) {
    over_ = true;
  } else if (step_ == Step::kTouchMutex) {
    over_ = !stopped_again;
  } else if (step_ == Step::kConnect) {
    outcome_.rax = result == -EALREADY ? -EINPROGRESS : result;
    over_ = true;
  } else if (step_ == Step::kRepeat) {
    outcome_.rax = result;
    step_ = Step::kTransfer;
    over_ = !take_interruption_from_socket(thread_, outcome_) || !begin_transfer();
    start_timeout();
  } else if (replaces_result_) {
    outcome_.rax = result > 0 ? result : outcome_.rax;
    // A signal that the program ignores cuts a traced thread's call short too.
    over_ = result <= 0 || !(stopped_again || has_pending_signal(thread_));
  } else if (result > 0) {
    add_to_count(result);
  } else {
    // The connection broke just as the step began. A count would now hide that for good.
    constexpr std::array kBreaks = {ECONNRESET, ECONNABORTED, ETIMEDOUT, EHOSTUNREACH, ENETUNREACH};
    if (takes_socket_error_ && call_number(outcome_) != SYS_recvmmsg &&
        std::ranges::count(kBreaks, -result) > 0) {
      outcome_.rax = result;
    }
    over_ = true;
  }
}

void Remainder::add_to_count(long result) {
  if (count_address_ == 0) {
    outcome_.rax = std::max(call_result(outcome_), 0L) + result;
  } else {
    uncounted_ = result;
    faults_left_ = kMostFaultsForACount;
    is_writing();
  }
  if (timeout_is_per_wait_) {
    start_timeout();
  }
}

}  // namespace spillway
