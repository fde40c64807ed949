#include "container/helper/guard_ban.h"

#include <linux/audit.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>

#include "container/memory/memory_view.h"
#include "container/procfs.h"
#include "container/tracing/puppet.h"

namespace spillway::guard_ban {
namespace {

constexpr Duration kStopPatience = 1s;
// The filter that denies rings is known by how it refuses a guard at this address.
constexpr uint32_t kSignatureAddress = 0x5911'1000;
constexpr int kSignature = EALREADY;

Error ring_in_the_way(std::string_view how) {
  return failure(
      "it {} an io_uring, through which it could discard pages unseen; if it never sends "
      "MADV_GUARD_INSTALL that way, use --trust-io-uring (see docs/limits.md)",
      how);
}

bool has_ring_descriptor(pid_t thread) {
  std::error_code gone;
  std::filesystem::directory_iterator link(proc_path(thread, "fd"), gone);
  for (; !gone && link != std::filesystem::directory_iterator(); link.increment(gone)) {
    if (std::error_code closed; read_symlink(link->path(), closed).native() == kRingName) {
      return true;
    }
  }
  return false;
}

// A ring can be used without a descriptor. An Anchor is a ring too, but cannot even be read.
bool has_ring_mapping(const MemoryView& view) {
  auto mapping = view.mapping_from(0);
  while (mapping && !(mapping->ring && mapping->protection != PROT_NONE)) {
    mapping = view.mapping_from(mapping->range.end);
  }
  return mapping.has_value();
}

Status check_visible_rings(pid_t thread) {
  TRY_ASSIGN(const MemoryView view, MemoryView::open(thread));
  if (has_ring_descriptor(thread) || has_ring_mapping(view)) {
    return ring_in_the_way("has");
  }
  return {};
}

Result<bool> lacks_filter(pid_t stopped_thread, Rings rings) {
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(stopped_thread));
  TRY_ASSIGN(Puppet thread, Puppet::take(stopped_thread, instruction, Puppet::Filter::kKept));
  const auto tried = thread.call({SYS_madvise, {kSignatureAddress, 0, kInstallAdvice}});
  TRY(thread.give_back());
  const int error = tried ? 0 : tried.error().code;
  const bool enough = error == kSignature || (error == EINVAL && rings == Rings::kTrusted);
  return tried || (!enough && is_needed());
}

// A ring needs neither a descriptor nor a mapping, and a request that it has been given can wait
// for any time. But the kernel keeps a record for each thread that has used one, and answers this
// call with EINVAL only if there is none.
Status check_never_used_ring(pid_t stopped_thread) {
  constexpr uint32_t kIoWorker = 0x10;
  constexpr uint32_t kAnyWorker = 0x4000;  // It runs only the kernel's code.
  if (const uint32_t flags = thread_stat(stopped_thread).value_or(TaskStat{}).flags;
      (flags & (kIoWorker | kAnyWorker)) != 0) {
    return (flags & kIoWorker) != 0 ? ring_in_the_way("has") : Status();
  }
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(stopped_thread));
  TRY_ASSIGN(Puppet thread, Puppet::take(stopped_thread, instruction));
  // A filter of the program's own might kill it for asking.
  const bool may_ask = thread.unfiltered() || status_number(stopped_thread, "Seccomp_filters") <=
                                                  status_number(::getpid(), "Seccomp_filters");
  const auto tried =
      may_ask ? thread.call({SYS_io_uring_enter, {0, 0, 0, IORING_ENTER_REGISTERED_RING}})
              : failure("not asked");
  TRY(thread.give_back());
  if (tried || tried.error().code != EINVAL) {
    return ring_in_the_way(may_ask ? "has used" : "cannot be asked whether it has");
  }
  return {};
}

// A filter spreads only to the threads of one process.
Status check_unshared(pid_t thread) {
  const auto own = static_cast<pid_t>(status_number(thread, "Tgid"));
  for (const pid_t other : all_processes()) {
    if (other != own && share_memory(thread, other)) {
      return failure("it shares its memory with process {}", other);
    }
  }
  return {};
}

}  // namespace

// A process can make calls in the manner of i386 or x32 too. Only madvise has another number there.
Filter filter(Rings rings) {
  constexpr uint16_t kLoad = BPF_LD | BPF_W | BPF_ABS;
  constexpr uint16_t kIfEqual = BPF_JMP | BPF_JEQ | BPF_K;
  constexpr uint16_t kGive = BPF_RET | BPF_K;
  constexpr uint32_t kI386Madvise = 219;
  const bool trusted = rings == Rings::kTrusted;
  // Where the jumps land.
  enum : uint8_t {
    kNative = 4,
    kCommon = 7,
    kThirdArgument = 13,
    kAdvice = 14,
    kRefuse = 18,
    kRing = 19,
    kAllow = 20
  };
  const auto from = [](uint8_t line, uint8_t to) { return static_cast<uint8_t>(to - line - 1); };
  // clang-format off
  return {{BPF_STMT(kLoad, offsetof(seccomp_data, arch)),
           BPF_JUMP(kIfEqual, AUDIT_ARCH_X86_64, from(1, kNative), 0),
           BPF_STMT(kLoad, offsetof(seccomp_data, nr)),
           BPF_JUMP(kIfEqual, kI386Madvise, from(3, kThirdArgument), from(3, kCommon)),
           // kNative:
           BPF_STMT(kLoad, offsetof(seccomp_data, nr)),
           BPF_STMT(BPF_ALU | BPF_AND | BPF_K, ~uint32_t{__X32_SYSCALL_BIT}),
           BPF_JUMP(kIfEqual, SYS_madvise, from(6, kThirdArgument), 0),
           // kCommon:
           BPF_JUMP(kIfEqual, SYS_io_uring_setup, from(7, kRing), 0),
           BPF_JUMP(kIfEqual, SYS_io_uring_enter, from(8, kRing), 0),
           BPF_JUMP(kIfEqual, SYS_io_uring_register, from(9, kRing), 0),
           BPF_JUMP(kIfEqual, SYS_process_madvise, 0, from(10, kAllow)),
           BPF_STMT(kLoad, offsetof(seccomp_data, args[3])),
           BPF_STMT(BPF_JMP | BPF_JA, from(12, kAdvice)),
           // kThirdArgument:
           BPF_STMT(kLoad, offsetof(seccomp_data, args[2])),
           // kAdvice:
           BPF_JUMP(kIfEqual, kInstallAdvice, 0, from(14, kAllow)),
           BPF_STMT(kLoad, offsetof(seccomp_data, args[0])),
           BPF_JUMP(kIfEqual, kSignatureAddress, 0, from(16, kRefuse)),
           BPF_STMT(kGive, SECCOMP_RET_ERRNO | (trusted ? EINVAL : kSignature)),
           // kRefuse, kRing and kAllow:
           BPF_STMT(kGive, SECCOMP_RET_ERRNO | EINVAL),
           BPF_STMT(kGive, trusted ? SECCOMP_RET_ALLOW : SECCOMP_RET_ERRNO | ENOSYS),
           BPF_STMT(kGive, SECCOMP_RET_ALLOW)}};
  // clang-format on
}

Result<bool> examine(const Tracer::Hold& hold, Rings rings) {
  pid_t any_thread = 0;
  bool lacking = false;
  TRY(hold.with_stopped_thread(kStopPatience, [&](pid_t thread) -> Status {
    any_thread = thread;
    TRY_ASSIGN(lacking, lacks_filter(thread, rings));
    return lacking && rings == Rings::kDenied ? check_visible_rings(thread) : Status();
  }));
  if (lacking) {
    // Once all have stopped, none is in the middle of a call that the filter would have refused.
    TRY(hold.with_each_thread(kStopPatience, [&](pid_t thread) {
      return rings == Rings::kDenied ? check_never_used_ring(thread) : Status();
    }));
    TRY(check_unshared(any_thread));
  }
  return lacking;
}

bool is_needed() {
  return ::madvise(nullptr, 0, kInstallAdvice) == 0;
}

bool impose_on_self(Rings rings) {
  Filter instructions = filter(rings);
  const sock_fprog program{instructions.size(), instructions.data()};
  return ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW,
                   &program) == 0;
}

}  // namespace spillway::guard_ban
