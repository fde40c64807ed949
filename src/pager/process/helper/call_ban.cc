#include "pager/process/helper/call_ban.h"

#include <linux/audit.h>
#include <linux/capability.h>
#include <linux/if_xdp.h>
#include <linux/io_uring.h>
#include <linux/sched.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <cstdlib>

#include "container/procfs.h"
#include "pager/process/helper/name_page.h"
#include "pager/process/helper/obstacles.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/memory/userfaultfd.h"
#include "pager/process/tracing/seccomp_filters.h"
#include "pager/process/tracing/tracee.h"

namespace spillway::call_ban {
namespace {

constexpr Duration kStopPatience = 1s;
constexpr uint32_t kInstallGuard = 102;
// The filter is known by how it refuses a guard at this address. Change it with each new refusal,
// so that a process which has an earlier version's filter is given this one too.
constexpr uint32_t kSignatureAddress = 0x5911'2000;
constexpr int signature(Rings rings) {
  return rings == Rings::kTrusted ? EINPROGRESS : EALREADY;
}

// A process can make its calls through any of these ABIs.
struct Abi {
  uint32_t architecture;
  uint32_t base;  // Added to each number.
  uint32_t madvise;
  uint32_t ioctl;
  uint32_t shmat;
  uint32_t userfaultfd;
  uint32_t remap_file_pages;
  uint32_t clone;
  uint32_t vmsplice;
  uint32_t recvmmsg;
};
constexpr Abi kNative{.architecture = AUDIT_ARCH_X86_64,
                      .base = 0,
                      .madvise = SYS_madvise,
                      .ioctl = SYS_ioctl,
                      .shmat = SYS_shmat,
                      .userfaultfd = SYS_userfaultfd,
                      .remap_file_pages = SYS_remap_file_pages,
                      .clone = SYS_clone,
                      .vmsplice = SYS_vmsplice,
                      .recvmmsg = SYS_recvmmsg};
constexpr Abi kX32{.architecture = AUDIT_ARCH_X86_64,
                   .base = __X32_SYSCALL_BIT,
                   .madvise = SYS_madvise,
                   .ioctl = 514,
                   .shmat = SYS_shmat,
                   .userfaultfd = SYS_userfaultfd,
                   .remap_file_pages = SYS_remap_file_pages,
                   .clone = SYS_clone,
                   .vmsplice = 532,
                   .recvmmsg = 537};
constexpr Abi kI386{.architecture = AUDIT_ARCH_I386,
                    .base = 0,
                    .madvise = 219,
                    .ioctl = 54,
                    .shmat = 397,
                    .userfaultfd = 374,
                    .remap_file_pages = 257,
                    .clone = 120,
                    .vmsplice = 316,
                    .recvmmsg = 337};
constexpr uint32_t kI386Ipc = 117;

// A test of half an argument. Of most of these, the kernel reads only the low one.
struct Argument {
  size_t index;
  uint32_t value;
  uint32_t mask = ~0U;
  size_t half = 0;  // Or 1 for the high one.
};
constexpr Argument kIsPassword{3, kPassword};
constexpr Argument kIsNoBytes{2, 0};
constexpr Argument kIsUserfaultfdRequest{1, UFFDIO << _IOC_TYPESHIFT, 0xffc0};
constexpr Argument kIsRemap{2, SHM_REMAP, SHM_REMAP};
constexpr Argument kIpcIsShmat{0, 21, 0xffff};

constexpr uint32_t refusal(int error) {
  return SECCOMP_RET_ERRNO | error;
}

// Adds a rule that applies unless an earlier one does.
void add_rule(std::vector<sock_filter>& code, const Abi& abi, uint32_t call,
              std::initializer_list<Argument> arguments, uint32_t verdict) {
  constexpr size_t kLinesPerTest = 3;
  size_t tests_left = 2 + arguments.size();
  const auto require = [&](size_t offset, uint32_t value, uint32_t mask) {
    const auto to_next_rule = static_cast<uint8_t>(kLinesPerTest * --tests_left + 1);
    code.push_back(BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset)));
    code.push_back(BPF_STMT(BPF_ALU | BPF_AND | BPF_K, mask));
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, to_next_rule));
  };
  require(offsetof(seccomp_data, nr), abi.base + call, ~0U);
  require(offsetof(seccomp_data, arch), abi.architecture, ~0U);
  for (const auto [index, value, mask, half] : arguments) {
    require(offsetof(seccomp_data, args) + (2 * index + half) * sizeof(uint32_t), value, mask);
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, verdict));
}

// The kernel's conditions for PTRACE_O_SUSPEND_SECCOMP. The last tells of CHECKPOINT_RESTORE.
bool can_suspend_filters() {
  void* word = nullptr;
  return has_capability(::gettid(), CAP_SYS_ADMIN) && ::prctl(PR_GET_SECCOMP) == 0 &&
         ::prctl(PR_GET_TID_ADDRESS, &word) == 0;
}

// The helper makes its userfaultfds with the filter suspended, if that can be done. Otherwise
// anyone who knows the password can make one too, but can neither enable it nor register with it.
void add_rules_for_the_helper(std::vector<sock_filter>& code) {
  // Lets the password make and use a userfaultfd. It is off, since a container could then
  // spoil its own memory. It gains nothing that could be measured: turn it on only for tests
  // that set their scene with one. See
  // journal/bug-36-imitating-the-pager.md.
  const bool wide_open = ::secure_getenv("SPILLWAY_DEBUG_OPEN_USERFAULTFD") != nullptr;
  add_rule(code, kNative, SYS_ioctl, {{1, kMoveIoctl}, kIsPassword}, SECCOMP_RET_ALLOW);
  if (wide_open || !can_suspend_filters()) {
    add_rule(code, kNative, SYS_userfaultfd, {kIsPassword}, SECCOMP_RET_ALLOW);
  }
  if (!can_suspend_filters()) {
    add_rule(code, kNative, SYS_ioctl, {{1, kNewUserfaultfdIoctl}, kIsPassword}, SECCOMP_RET_ALLOW);
  }
  if (wide_open) {
    add_rule(code, kNative, SYS_ioctl, {{1, UFFDIO_API}, kIsPassword}, SECCOMP_RET_ALLOW);
    add_rule(code, kNative, SYS_ioctl, {{1, UFFDIO_REGISTER}, kIsPassword}, SECCOMP_RET_ALLOW);
  }
}

// A child would bear its parent's name. Any other range that covers the page has a hole below it.
void keep_name_page_from_children(std::vector<sock_filter>& code) {
  for (const uintptr_t start : {kUsualNamePage - kPageSize, kUsualNamePage}) {
    const Argument low{0, static_cast<uint32_t>(start)};
    const Argument high{.index = 0, .value = static_cast<uint32_t>(start >> 32), .half = 1};
    add_rule(code, kNative, SYS_madvise, {{2, MADV_KEEPONFORK}, low, high}, refusal(EINVAL));
  }
  // Its ranges cannot be seen. Linux 6.12 refuses it so too.
  add_rule(code, kNative, SYS_process_madvise, {{3, MADV_KEEPONFORK}}, refusal(EINVAL));
}

// Threads die together. A child of vfork or posix_spawn moves no memory, and nor does the process
// of a sanitizer's leak check, which is known by CLONE_UNTRACED. A filter cannot see the flags of
// clone3(), and C libraries use clone() where that is missing.
void refuse_to_share_memory(std::vector<sock_filter>& code, const Abi& abi) {
  constexpr uint32_t kExempt = CLONE_THREAD | CLONE_VFORK | CLONE_UNTRACED;
  add_rule(code, abi, abi.clone, {{0, CLONE_VM, CLONE_VM | kExempt}}, refusal(EPERM));
  add_rule(code, abi, SYS_clone3, {}, refusal(ENOSYS));
}

// The pager completes the last record of a call that it has cut short, so a single one is safe.
void refuse_to_wait_for_several_records(std::vector<sock_filter>& code, const Abi& abi) {
  constexpr Argument kIsOneRecord{2, 1};
  constexpr Argument kWaitsForAll{3, MSG_WAITALL, MSG_WAITALL | MSG_DONTWAIT};
  add_rule(code, abi, abi.recvmmsg, {kIsOneRecord}, SECCOMP_RET_ALLOW);
  add_rule(code, abi, abi.recvmmsg, {kWaitsForAll}, refusal(EOPNOTSUPP));
}

// A helper would make these fail: they want one thread, one filter on all threads, or a small
// address space.
void refer_calls_that_need_no_helper(std::vector<sock_filter>& code) {
  const auto refer = [&](uint32_t call, size_t argument, uint32_t flag) {
    add_rule(code, kNative, call, {{argument, flag, flag}}, SECCOMP_RET_USER_NOTIF);
  };
  for (const uint32_t flag : {CLONE_NEWUSER, CLONE_THREAD, CLONE_SIGHAND, CLONE_VM}) {
    refer(SYS_unshare, 0, flag);
  }
  refer(SYS_setns, 1, CLONE_NEWUSER);
  refer(SYS_setns, 1, CLONE_NEWTIME);
  refer(SYS_mlockall, 0, MCL_CURRENT);
  // The helper's own call would wait for the very attach that makes it.
  add_rule(code, kNative, SYS_seccomp, {kIsPassword}, SECCOMP_RET_ALLOW);
  refer(SYS_seccomp, 1, SECCOMP_FILTER_FLAG_TSYNC);
}

// The call is really made only if the filters cannot be read: one of the program's own might kill
// for it, or give its own answer.
Result<bool> lacks_filter(pid_t stopped_thread, Rings rings) {
  constexpr SystemCall kProbe{SYS_madvise, {kSignatureAddress, 0, kInstallGuard}};
  TRY(obstacles::check_not_strict(stopped_thread));
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(stopped_thread));
  if (const SeccompFilters filters = SeccompFilters::of(stopped_thread); !filters.empty()) {
    return !filters.any_gives(refusal(signature(Rings::kDenied)), kProbe) &&
           !filters.any_gives(refusal(signature(rings)), kProbe);
  }
  TRY_ASSIGN(Tracee thread, Tracee::take(stopped_thread, instruction, Tracee::Filter::kKept));
  const auto tried = thread.call(kProbe);
  TRY(thread.give_back());
  const int error = tried ? 0 : tried.error().code;
  return error != signature(Rings::kDenied) && error != signature(rings);
}

// A ring needs neither a descriptor nor a mapping, and a request that it has been given can wait
// for any time. But the kernel keeps a record for each thread that has used one, and answers this
// call with EINVAL only if there is none.
Status check_never_used_ring(pid_t stopped_thread) {
  if (const TaskStat stat = thread_stat(stopped_thread).value_or(TaskStat{}); stat.is_worker()) {
    return stat.is_io_worker() ? obstacles::ring_in_the_way("has") : Status();
  }
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(stopped_thread));
  TRY_ASSIGN(Tracee thread, Tracee::take(stopped_thread, instruction));
  // A filter of the program's own might kill it for asking.
  const bool may_ask = thread.unfiltered() || status_number(stopped_thread, "Seccomp_filters") <=
                                                  status_number(::getpid(), "Seccomp_filters");
  const auto tried =
      may_ask ? thread.call({SYS_io_uring_enter, {0, 0, 0, IORING_ENTER_REGISTERED_RING}})
              : failure("not asked");
  TRY(thread.give_back());
  if (tried || tried.error().code != EINVAL) {
    return obstacles::ring_in_the_way(may_ask ? "has used" : "cannot be asked whether it has");
  }
  return {};
}

// `install` makes the seccomp call with a filter and flags. Returns the listener's number, if any.
Result<std::optional<int>> impose_early(Rings rings, bool may_restrict, Tenure tenure,
                                        const auto& install) {
  const bool restricted = on_this_kernel(rings) == Rings::kDenied && may_restrict;
  if (restricted || (tenure == Tenure::kForLife && rings != Rings::kTrusted)) {
    const Result<uint64_t> listener =
        install(filter(restricted ? Rings::kRestricted : rings, tenure),
                SECCOMP_FILTER_FLAG_SPEC_ALLOW | SECCOMP_FILTER_FLAG_NEW_LISTENER);
    if (listener) {
      return std::optional(static_cast<int>(*listener));
    }
  }
  TRY(install(filter(rings), SECCOMP_FILTER_FLAG_SPEC_ALLOW));
  return std::optional<int>();
}

Result<uint64_t> install_in(Tracee& thread, const std::vector<sock_filter>& code, uint64_t flags) {
  constexpr uint64_t kOnAllThreads = SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
  const auto bytes = std::as_bytes(std::span(code));
  const uint64_t size = sizeof(sock_fprog) + bytes.size();
  TRY_ASSIGN(
      const uintptr_t scratch,
      thread.call({SYS_mmap, {0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS}}));
  const uintptr_t code_address = scratch + sizeof(sock_fprog);
  const sock_fprog program{static_cast<uint16_t>(code.size()),
                           reinterpret_cast<sock_filter*>(code_address)};
  Result<uint64_t> result = [&]() -> Result<uint64_t> {
    TRY(write_memory(thread.id(), scratch, std::as_bytes(std::span(&program, 1))));
    TRY(write_memory(thread.id(), code_address, bytes));
    return thread.call({SYS_seccomp, {SECCOMP_SET_MODE_FILTER, flags | kOnAllThreads, scratch}});
  }();
  (void)thread.call({SYS_munmap, {scratch, size}});
  return result;
}

}  // namespace

Rings on_this_kernel(Rings wanted) {
  const bool has_guards =
      ::syscall(SYS_madvise, kSignatureAddress, 0, kInstallGuard) == 0 || errno != EINVAL;
  return has_guards ? wanted : Rings::kTrusted;
}

std::vector<sock_filter> filter(Rings rings, Tenure tenure) {
  rings = on_this_kernel(rings);
  std::vector<sock_filter> code;
  add_rule(code, kNative, SYS_madvise, {{0, kSignatureAddress}, {2, kInstallGuard}},
           refusal(signature(rings)));
  if (rings == Rings::kRestricted || tenure == Tenure::kForLife) {
    add_rule(code, kNative, kCallToListener.number, {kIsNoBytes, kIsPassword},
             SECCOMP_RET_USER_NOTIF);
  }
  if (tenure == Tenure::kForLife) {
    for (const Abi& abi : {kNative, kX32, kI386}) {
      add_rule(code, abi, abi.vmsplice, {}, SECCOMP_RET_USER_NOTIF);
    }
    refer_calls_that_need_no_helper(code);
    add_rule(code, kNative, SYS_setsockopt, {{1, SOL_XDP}, {2, XDP_UMEM_REG}},
             SECCOMP_RET_USER_NOTIF);
    add_rule(code, kNative, SYS_ptrace, {{0, PTRACE_TRACEME}}, SECCOMP_RET_USER_NOTIF);
  }
  if (rings == Rings::kRestricted) {
    add_rule(code, kNative, SYS_io_uring_setup, {}, SECCOMP_RET_USER_NOTIF);
  }
  add_rules_for_the_helper(code);
  keep_name_page_from_children(code);
  add_rule(code, kI386, kI386Ipc, {kIpcIsShmat, kIsRemap}, refusal(EINVAL));
  for (const Abi& abi : {kNative, kX32, kI386}) {
    add_rule(code, abi, abi.madvise, {{2, kInstallGuard}}, refusal(EINVAL));
    add_rule(code, abi, SYS_process_madvise, {{3, kInstallGuard}}, refusal(EINVAL));
    add_rule(code, abi, abi.shmat, {kIsRemap}, refusal(EINVAL));
    add_rule(code, abi, abi.remap_file_pages, {}, refusal(ENOSYS));
    add_rule(code, abi, abi.userfaultfd, {}, refusal(EPERM));
    add_rule(code, abi, abi.ioctl, {kIsUserfaultfdRequest}, refusal(EPERM));
    add_rule(code, abi, abi.vmsplice, {}, refusal(ENOSYS));
    refuse_to_share_memory(code, abi);
    refuse_to_wait_for_several_records(code, abi);
    if (rings != Rings::kTrusted) {
      add_rule(code, abi, SYS_io_uring_setup, {}, refusal(ENOSYS));
    }
    if (rings == Rings::kRestricted) {
      add_rule(code, abi, SYS_pidfd_getfd, {}, refusal(EPERM));
    }
    if (rings == Rings::kDenied) {
      add_rule(code, abi, SYS_io_uring_enter, {}, refusal(ENOSYS));
      add_rule(code, abi, SYS_io_uring_register, {}, refusal(ENOSYS));
    }
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  return code;
}

long native_number(const CallListener::Call& call) {
  const Abi& abi = call.architecture == kI386.architecture ? kI386 : kX32;
  return call.number == abi.base + abi.vmsplice ? SYS_vmsplice : call.number;
}

Result<bool> examine(const Tracer::PtraceStop& stop, Rings rings) {
  rings = on_this_kernel(rings);
  pid_t any_thread = 0;
  bool lacking = false;
  TRY(stop.with_stopped_thread(kStopPatience, [&](pid_t thread) -> Status {
    any_thread = thread;
    TRY_ASSIGN(lacking, lacks_filter(thread, rings));
    return lacking && rings == Rings::kDenied ? obstacles::check_no_visible_ring(thread) : Status();
  }));
  if (lacking) {
    // Once all have stopped, none is in the middle of a call that the filter would have refused.
    TRY(stop.with_each_thread(kStopPatience, [&](pid_t thread) {
      return rings == Rings::kDenied ? check_never_used_ring(thread) : Status();
    }));
    TRY(obstacles::check_memory_unshared(any_thread));
    TRY(obstacles::check_no_userfaultfd(any_thread));
  }
  return lacking;
}

Result<Fd> impose_on_self(Rings rings) {
  const auto install = [](std::vector<sock_filter> code, uint64_t flags) -> Result<uint64_t> {
    const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
    const long result = ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program);
    return result < 0 ? errno_failure("set a seccomp filter") : Result<uint64_t>(result);
  };
  // A ring that has been inherited has no restrictions.
  const bool has_ring = has_descriptor(::gettid(), kRingName);
  TRY_ASSIGN(const std::optional<int> listener,
             impose_early(rings, !has_ring, Tenure::kForLife, install));
  return listener ? Fd(*listener) : Fd();
}

Result<Fd> impose_on(const Tracer::PtraceStop& stop, Rings rings) {
  TRY_ASSIGN(const bool lacking, examine(stop, rings));
  Fd listener;
  const auto impose = [&](Tracee& thread) -> Status {
    TRY_ASSIGN(const std::optional<int> theirs,
               impose_early(rings, true, Tenure::kMayLetGo,
                            std::bind_front(install_in, std::ref(thread))));
    if (theirs) {
      Result<Fd> ours = borrow_descriptor(thread.id(), *theirs);
      TRY(thread.call({SYS_close, {static_cast<uint64_t>(*theirs)}}));
      TRY_ASSIGN(listener, std::move(ours));
    }
    return {};
  };
  if (lacking) {
    TRY(stop.with_stopped_thread(kStopPatience, [&](pid_t thread) {
      return Tracee::borrow(thread, Tracee::Filter::kSuspended, impose);
    }));
  }
  return listener;
}

}  // namespace spillway::call_ban
