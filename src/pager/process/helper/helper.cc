#include "pager/process/helper/helper.h"

#include <poll.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "container/procfs.h"
#include "os/pidfd.h"
#include "os/threads.h"
#include "pager/process/helper/helper_list.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/memory/userfaultfd.h"
#include "pager/process/tracing/traced_threads.h"

namespace spillway {
namespace {

// Most lists take less than this, and going to sleep for one would double its time.
constexpr Duration kYieldFor = 300us;
constexpr Duration kBriefPatience = 1s;
constexpr Duration kPatienceWithTracer = 200ms;
constexpr int kStopCheckMilliseconds = 10;

}  // namespace

bool Helper::List::send(const Fd& socket) const {
  helper_code::ListHeader header{entries_.size(), entries_address()};
  std::array parts = {iovec{&header, sizeof header},
                      iovec{const_cast<std::byte*>(data_.data()), data_.size()},
                      iovec{const_cast<helper_code::ListEntry*>(entries_.data()),
                            entries_.size() * sizeof(helper_code::ListEntry)}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return ::sendmsg(socket.get(), &message, MSG_NOSIGNAL) > 0;
}

bool Helper::List::has_call_forbidden_by(const SeccompFilters& filters) const {
  const uintptr_t next_instruction = address_ - helper_code::kListOffset +
                                     helper_code::syscall_offset() + kSyscallInstructionBytes;
  return std::ranges::any_of(entries_, [&](const helper_code::ListEntry& entry) {
    return entry.number_then_result != kFatalCall &&
           filters.forbid({entry.number_then_result, std::to_array(entry.arguments)},
                          next_instruction);
  });
}

Status Helper::List::run_in(Tracee& helper) const {
  TRY(helper.write_code(address_ + sizeof(helper_code::ListHeader), data_));
  uintptr_t result_address = entries_address();
  for (const helper_code::ListEntry& entry : entries_) {
    const auto made = helper.call({entry.number_then_result, std::to_array(entry.arguments)});
    const int64_t result = made ? static_cast<int64_t>(*made) : -made.error().code;
    TRY(helper.write_code(result_address, std::as_bytes(std::span(&result, 1))));
    result_address += sizeof entry;
  }
  return {};
}

Range Helper::staging(size_t lane) const {
  const uintptr_t start =
      round_up(own_range_.start + kHugePageSize / 2, kHugePageSize) + lane * kHugePageSize;
  return {start, start + kHugePageSize};
}

Status Helper::run(const List& list, const std::function<void()>& meanwhile, Patience patience) {
  const std::lock_guard lock(mutex_);
  if (!thread_.lives()) {
    return Error{ESRCH, fmt::format("the helper {} has gone", id())};
  }
  if (patience == Patience::kBrief && is_held_up()) {
    return Error{ETIMEDOUT, fmt::format("the helper {} is held up", id())};
  }
  if (overdue_) {
    TRY(await_done(patience));
  }
  if (held_ != nullptr || list.has_call_forbidden_by(inherited_filters_)) {
    return run_unfiltered(list, meanwhile);
  }
  // Handing our own core over and back is ten times faster than waking another twice.
  if (const int cpu = ::sched_getcpu(); cpu != std::exchange(cpu_, cpu)) {
    pin_to_cpu(id(), cpu);
  }
  if (!list.send(lists_)) {
    return errno_failure("reach the helper {}", id());
  }
  if (meanwhile) {
    meanwhile();
  }
  return await_done(patience);
}

// The program's filter is for its own calls. It can be suspended only under ptrace, which is slow,
// but which checks each call: the helper's code and its list are in the program's hands.
Status Helper::run_unfiltered(const List& list, const std::function<void()>& meanwhile) {
  const auto run_in = [&](Tracee& helper) {
    if (meanwhile) {
      meanwhile();
    }
    return list.run_in(helper);
  };
  return held_ != nullptr ? run_in(*held_) : with_filter_suspended(run_in);
}

Status Helper::with_filter_suspended(const std::function<Status(Tracee&)>& job) {
  return with_thread_stopped(thread_, [&]() -> Status {
    TRY_ASSIGN(Tracee helper, Tracee::take(id(), own_range_.start + helper_code::syscall_offset()));
    const Status ran =
        helper.unfiltered() ? job(helper) : failure("its seccomp filter cannot be suspended");
    Status given_back = helper.give_back();
    TRY(ran);
    return given_back;
  });
}

// Or has gone.
bool Helper::has_answered(int within_milliseconds) const {
  std::array waits = {pollfd{done_.get(), POLLIN}, pollfd{lists_.get(), 0},
                      pollfd{thread_.fd().get(), POLLIN}};
  return ::poll(waits.data(), waits.size(), within_milliseconds) > 0;
}

bool Helper::is_held_up() const {
  return overdue_ && !has_answered(0) && thread_stat(id()).value_or(TaskStat{}).state != 'T';
}

Status Helper::await_done(Patience patience) {
  const Instant start = monotonic_now();
  const bool was_stopped = std::exchange(was_stopped_, false);
  while (!was_stopped && !has_answered(0) && monotonic_now() - start < kYieldFor) {
    ::sched_yield();
  }
  for (int wait = was_stopped ? 0 : kStopCheckMilliseconds; !has_answered(wait);
       wait = kStopCheckMilliseconds) {
    const char state = thread_stat(id()).value_or(TaskStat{}).state;
    const auto late = [&] {
      return patience != Patience::kEndless && monotonic_now() - start > kBriefPatience;
    };
    const bool waits_for_tracer =
        patience == Patience::kEndless ||
        (patience == Patience::kModerate && monotonic_now() - start < kPatienceWithTracer);
    if (late() || (state == 't' && !waits_for_tracer)) {
      overdue_ = true;
      return Error{ETIMEDOUT, fmt::format("the helper {} is held up", id())};
    }
    // The memory of a stopped process may be just what the others need to go on.
    if (state == 'T') {
      was_stopped_ = true;
      run_despite_stop(thread_, [&] { return has_answered(1) || late(); });
    }
  }
  overdue_ = false;
  if (eventfd_t count = 0; ::eventfd_read(done_.get(), &count) < 0) {
    return Error{ESRCH, fmt::format("the helper {} has gone", id())};
  }
  return {};
}

Result<uint64_t> Helper::run_one(List& list, const SystemCall& call) {
  const std::lock_guard lock(mutex_);
  list.add(call);
  TRY(run(list));
  return result_of(list, call.number);
}

Result<uint64_t> Helper::result_of(const List& list, long call) const {
  int64_t result = 0;
  TRY(thread_.read(list.last_result_address(), std::as_writable_bytes(std::span(&result, 1))));
  if (result < 0) {
    return error_from_errno(static_cast<int>(-result),
                            fmt::format("system call {} in the helper", call));
  }
  return static_cast<uint64_t>(result);
}

Result<uint64_t> Helper::run_one(const SystemCall& call) {
  List list(*this);
  return run_one(list, call);
}

Status Helper::move(std::span<const Move> moves, Patience patience) {
  while (!moves.empty()) {
    List list(*this);
    for (; !moves.empty() && !list.full(); moves = moves.subspan(1)) {
      const MoveArguments move{moves[0].to, moves[0].from.start, moves[0].from.bytes()};
      list.add({SYS_ioctl,
                {static_cast<uint64_t>(userfaultfd_), kMoveIoctl, list.attach(move),
                 call_ban::kPassword}});
    }
    TRY(run(list, {}, patience));
  }
  return {};
}

Status Helper::advise(std::span<const Range> ranges, int advice, Patience patience) {
  while (!ranges.empty()) {
    List list(*this);
    for (; !ranges.empty() && !list.full(); ranges = ranges.subspan(1)) {
      list.add({SYS_madvise, {ranges[0].start, ranges[0].bytes(), static_cast<uint64_t>(advice)}});
    }
    TRY(run(list, {}, patience));
  }
  return {};
}

// All but the code and the list.
Range Helper::spare_range() const {
  return {own_range_.start + helper_code::kListOffset + helper_code::kListBytes, own_range_.end};
}

// A program that uses no keys may have a filter that forbids the call for them.
SystemCall Helper::protect_lane(size_t lane, int protection, int key) {
  if (key != 0) {
    lanes_have_had_keys_ = true;
  }
  const Range all = staging(lane);
  return {lanes_have_had_keys_ ? SYS_pkey_mprotect : SYS_mprotect,
          {all.start, all.bytes(), static_cast<uint64_t>(protection), static_cast<uint64_t>(key)}};
}

// The kernel looks at the key first, and only then finds nothing at the address.
std::vector<int> Helper::protection_keys() {
  constexpr int kKeys = 16;
  constexpr uintptr_t kNoUserAddress = uintptr_t{1} << 63;
  if (!helper_code::has_protection_keys()) {
    return {};
  }
  const std::lock_guard lock(mutex_);
  List list(*this);
  for (uint64_t key = 1; key < kKeys; ++key) {
    list.add({SYS_pkey_mprotect, {kNoUserAddress, kPageSize, PROT_NONE, key}});
  }
  std::array<helper_code::ListEntry, kKeys - 1> made{};
  std::vector<int> keys;
  if (!list.has_call_forbidden_by(inherited_filters_) && run(list, {}, Patience::kBrief) &&
      thread_.read(list.entries_address(), std::as_writable_bytes(std::span(made)))) {
    for (int key = 1; key < kKeys; ++key) {
      if (made[key - 1].number_then_result == -ENOMEM) {
        keys.push_back(key);
      }
    }
  }
  return keys;
}

Status Helper::begin_staging(size_t lane, int key) {
  const Range all = staging(lane);
  List list(*this);
  list.add({SYS_munlock, {all.start, all.bytes()}});
  list.add(protect_lane(lane, PROT_READ | PROT_WRITE, key));
  return run(list, {}, Patience::kBrief);
}

Status Helper::end_staging(size_t lane) {
  const Range all = staging(lane);
  List list(*this);
  list.add(protect_lane(lane, PROT_READ, 0));
  // In two parts, so that the kernel keeps the page table: at the limit it could not get another.
  // One is a single page, which needs no full TLB flush.
  list.add({SYS_madvise, {all.start, kPageSize, MADV_DONTNEED_LOCKED}});
  list.add({SYS_madvise, {all.start + kPageSize, all.bytes() - kPageSize, MADV_DONTNEED_LOCKED}});
  return run(list, {}, Patience::kBrief);
}

bool Helper::staging_is_locked(size_t lane) {
  const std::lock_guard lock(mutex_);
  List list(*this);
  list.add({SYS_madvise, {staging(lane).start, kPageSize, MADV_COLD}});
  const Status ran = run(list, {}, Patience::kBrief);
  const auto advised = ran ? result_of(list, SYS_madvise) : ran.error();
  return !advised && advised.error().code == EINVAL;
}

Status Helper::free_lazily(Range lane, Patience patience) {
  List list(*this);
  list.add({SYS_mprotect, {lane.start, lane.bytes(), PROT_READ}});
  list.add({SYS_madvise, {lane.start, lane.bytes(), MADV_FREE}});
  return run(list, {}, patience);
}

Status Helper::make_writable(Range lane, Patience patience) {
  List list(*this);
  list.add({SYS_mprotect, {lane.start, lane.bytes(), PROT_READ | PROT_WRITE}});
  return run(list, {}, patience);
}

Status Helper::protect(Range range, int protection) {
  TRY(run_one({SYS_mprotect, {range.start, range.bytes(), static_cast<uint64_t>(protection)}}));
  return {};
}

// It is tried on a page in the middle of an unused mapping of our own, which takes as many splits.
bool Helper::can_restore(Range range, int protection) {
  const std::lock_guard lock(mutex_);
  const Range trial = Range::of_pages(spare_range().start + kPageSize, 1);
  if (is_held_up()) {
    return false;
  }
  const bool can = protect(range, protection) && protect(trial, PROT_READ | PROT_WRITE) &&
                   protect(trial, protection);
  (void)protect(trial, PROT_NONE);
  return can;
}

void Helper::kill_process() const {
  (void)send_signal(thread_.fd(), SIGKILL);
}

Status Helper::unmap(Range range) {
  TRY(run_one({SYS_munmap, {range.start, range.bytes()}}));
  return {};
}

bool Helper::alive() const {
  pollfd hangup{lists_.get(), 0};
  return ::poll(&hangup, 1, 0) == 0 && thread_.lives();
}

bool Helper::responds() {
  List list(*this);
  list.add({SYS_gettid});
  return static_cast<bool>(run(list, {}, Patience::kBrief));
}

bool Helper::is_impersonated() const {
  constexpr int kMillisecondsToClose = 1000;  // Whoever looks in /proc holds it for a moment.
  pollfd hangup{lists_.get(), 0};
  return !thread_.lives() && ::poll(&hangup, 1, kMillisecondsToClose) == 0;
}

void Helper::dismiss() {
  // The code and the list have to stay: a thread cannot unmap what it is running.
  List list(*this);
  list.add({SYS_munmap, {spare_range().start, spare_range().bytes()}});
  list.add({SYS_exit});
  (void)run(list);
}

// Seccomp can kill one thread, and takes the process with it only if that is the last.
void Helper::end_process(int wait_status) {
  if (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) != SIGSYS) {
    return kill_process();
  }
  List list(*this);
  list.add({WIFSIGNALED(wait_status) ? kFatalCall : SYS_exit,
            {static_cast<uint64_t>(WEXITSTATUS(wait_status))}});
  (void)run(list, {}, Patience::kBrief);
}

}  // namespace spillway
