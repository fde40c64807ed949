#include "container/helper/call_ban.h"

#include <linux/audit.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>

#include "container/helper/obstacles.h"
#include "container/procfs.h"
#include "container/tracing/tracee.h"

namespace spillway::call_ban {
namespace {

constexpr Duration kStopPatience = 1s;
constexpr uint32_t kInstallGuard = 102;
// The filter is known by how it refuses a guard at this address.
constexpr uint32_t kSignatureAddress = 0x5911'1000;
constexpr int signature(Rings rings) {
  return rings == Rings::kDenied ? EALREADY : EINPROGRESS;
}

// A process can make its calls through any of these ABIs.
struct Abi {
  uint32_t architecture;
  uint32_t base;  // Added to each number.
  uint32_t madvise;
  uint32_t ioctl;
  uint32_t shmat;
  uint32_t userfaultfd;
};
constexpr Abi kNative{AUDIT_ARCH_X86_64, 0, SYS_madvise, SYS_ioctl, SYS_shmat, SYS_userfaultfd};
constexpr Abi kX32{AUDIT_ARCH_X86_64, __X32_SYSCALL_BIT, SYS_madvise, 514,
                   SYS_shmat,         SYS_userfaultfd};
constexpr Abi kI386{AUDIT_ARCH_I386, 0, 219, 54, 397, 374};
constexpr uint32_t kI386Ipc = 117;

// A test of an argument's low half, which is all that the kernel reads of these.
struct Argument {
  size_t index;
  uint32_t value;
  uint32_t mask = ~0U;
};
constexpr Argument kIsPassword{3, kPassword};
constexpr Argument kIsUserfaultfdRequest{1, UFFDIO << _IOC_TYPESHIFT, 0xffc0};
constexpr Argument kIsRemap{2, SHM_REMAP, SHM_REMAP};
constexpr Argument kIpcIsShmat{0, 21, 0xffff};

// Adds a rule that applies unless an earlier one does. An error of zero allows the call.
void add_rule(std::vector<sock_filter>& code, const Abi& abi, uint32_t call,
              std::initializer_list<Argument> arguments, uint32_t error) {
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
  for (const auto [index, value, mask] : arguments) {
    require(offsetof(seccomp_data, args) + index * sizeof(uint64_t), value, mask);
  }
  code.push_back(
      BPF_STMT(BPF_RET | BPF_K, error == 0 ? SECCOMP_RET_ALLOW : SECCOMP_RET_ERRNO | error));
}

Result<bool> lacks_filter(pid_t stopped_thread, Rings rings) {
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(stopped_thread));
  TRY_ASSIGN(Tracee thread, Tracee::take(stopped_thread, instruction, Tracee::Filter::kKept));
  const auto tried = thread.call({SYS_madvise, {kSignatureAddress, 0, kInstallGuard}});
  TRY(thread.give_back());
  const int error = tried ? 0 : tried.error().code;
  return error != signature(Rings::kDenied) && error != signature(rings);
}

// A ring needs neither a descriptor nor a mapping, and a request that it has been given can wait
// for any time. But the kernel keeps a record for each thread that has used one, and answers this
// call with EINVAL only if there is none.
Status check_never_used_ring(pid_t stopped_thread) {
  constexpr uint32_t kIoWorker = 0x10;
  constexpr uint32_t kAnyWorker = 0x4000;  // It runs only the kernel's code.
  if (const uint32_t flags = thread_stat(stopped_thread).value_or(TaskStat{}).flags;
      (flags & (kIoWorker | kAnyWorker)) != 0) {
    return (flags & kIoWorker) != 0 ? obstacles::ring_in_the_way("has") : Status();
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

}  // namespace

Rings on_this_kernel(Rings wanted) {
  const bool has_guards =
      ::syscall(SYS_madvise, kSignatureAddress, 0, kInstallGuard) == 0 || errno != EINVAL;
  return has_guards ? wanted : Rings::kTrusted;
}

std::vector<sock_filter> filter(Rings rings) {
  rings = on_this_kernel(rings);
  std::vector<sock_filter> code;
  add_rule(code, kNative, SYS_madvise, {{0, kSignatureAddress}, {2, kInstallGuard}},
           signature(rings));
  add_rule(code, kNative, SYS_ioctl, {kIsPassword}, 0);
  add_rule(code, kNative, SYS_userfaultfd, {kIsPassword}, 0);
  add_rule(code, kI386, kI386Ipc, {kIpcIsShmat, kIsRemap}, EINVAL);
  for (const Abi& abi : {kNative, kX32, kI386}) {
    add_rule(code, abi, abi.madvise, {{2, kInstallGuard}}, EINVAL);
    add_rule(code, abi, SYS_process_madvise, {{3, kInstallGuard}}, EINVAL);
    add_rule(code, abi, abi.shmat, {kIsRemap}, EINVAL);
    add_rule(code, abi, abi.userfaultfd, {}, EPERM);
    add_rule(code, abi, abi.ioctl, {kIsUserfaultfdRequest}, EPERM);
    if (rings == Rings::kDenied) {
      for (const uint32_t call : {SYS_io_uring_setup, SYS_io_uring_enter, SYS_io_uring_register}) {
        add_rule(code, abi, call, {}, ENOSYS);
      }
    }
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  return code;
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

bool impose_on_self(Rings rings) {
  std::vector<sock_filter> code = filter(rings);
  const sock_fprog program{static_cast<uint16_t>(code.size()), code.data()};
  return ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW,
                   &program) == 0;
}

}  // namespace spillway::call_ban
