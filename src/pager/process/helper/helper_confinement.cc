// How a helper sheds its privileges.

#include <fcntl.h>
#include <linux/audit.h>
#include <linux/capability.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "container/procfs.h"
#include "os/threads.h"
#include "pager/process/helper/helper.h"
#include "pager/process/helper/helper_list.h"
#include "pager/process/memory/userfaultfd.h"

namespace spillway {
namespace {

// Not "nobody": whoever shares the helper's user could trace it, and so reach the program's memory.
constexpr uint64_t kUnusedId = 4'294'967'293;
// A tracer must match both its real and its effective user, so none can if the two differ.
constexpr uint64_t kUnusedRealId = kUnusedId - 1;

// Mounted nowhere, so that it has no parent.
Fd new_empty_file_system() {
  const Fd context(::fsopen("tmpfs", FSOPEN_CLOEXEC));
  ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  return Fd(::fsmount(context.get(), FSMOUNT_CLOEXEC, MOUNT_ATTR_RDONLY));
}

auto seccomp_filter(pid_t own_id) {
  const auto load = [](size_t offset) {
    return sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(offset));
  };
  const auto give = [](uint32_t verdict) { return sock_filter BPF_STMT(BPF_RET | BPF_K, verdict); };
  const auto unless = [](uint32_t value, uint8_t skip) {
    return sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, skip);
  };
  const sock_filter allow = give(SECCOMP_RET_ALLOW);
  const sock_filter deny = give(SECCOMP_RET_ERRNO | EPERM);
  const size_t argument = offsetof(seccomp_data, args);
  // clang-format off
  return std::array{
      load(offsetof(seccomp_data, arch)), unless(AUDIT_ARCH_X86_64, 36),
      load(offsetof(seccomp_data, nr)),
      unless(SYS_read, 1), allow,
      unless(SYS_write, 1), allow,
      unless(SYS_madvise, 4), load(argument + 2 * sizeof(uint64_t)),
          sock_filter BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, MADV_HWPOISON, 1, 0), allow, deny,
      unless(SYS_mprotect, 1), allow,
      unless(SYS_pkey_mprotect, 1), allow,
      unless(SYS_munlock, 1), allow,
      unless(SYS_munmap, 1), allow,
      unless(SYS_gettid, 1), allow,
      unless(SYS_exit, 1), allow,
      unless(SYS_exit_group, 1), allow,
      unless(Helper::kFatalCall, 1), give(SECCOMP_RET_KILL_PROCESS),
      unless(SYS_ioctl, 4), load(argument + sizeof(uint64_t)), unless(kMoveIoctl, 1), allow, deny,
      unless(SYS_tkill, 4), load(argument), unless(own_id, 1), allow, deny,
      deny};
  // clang-format on
}

}  // namespace

// Another process can chroot all that share its root. A helper that may not leave a copy of that
// would stay behind, as a way out. A program with such a sharer cannot enter a mount namespace
// anyway, and one without privileges cannot get a sharer that has them.
bool Helper::must_share_root(pid_t thread, std::span<const pid_t> neighbours) const {
  const uint64_t may_leave = uint64_t{1} << CAP_SYS_CHROOT | uint64_t{may_pivot()} << CAP_SYS_ADMIN;
  if ((capabilities_of(thread, "CapPrm") & may_leave) != 0) {
    return false;
  }
  const auto own = static_cast<pid_t>(status_number(thread, "Tgid"));
  return std::ranges::any_of(
      neighbours, [&](pid_t other) { return other != own && share_root(thread, other); });
}

// The program can rewrite the paths, and /proc would show it whatever that had uncovered. So the
// helper moves mounts only if the program's filter lets it do so itself.
bool Helper::may_pivot() const {
  return !inherited_filters_.forbid({SYS_pivot_root}) &&
         !inherited_filters_.forbid({SYS_umount2, {0, MNT_DETACH}});
}

// A program that has set its privileges aside, as with seteuid, can take them up again.
Status Helper::take_up_capabilities() {
  const uint64_t permitted = capabilities_of(id(), "CapPrm");
  if (permitted == capabilities_of(id(), "CapEff")) {
    return {};
  }
  const uint64_t inheritable = capabilities_of(id(), "CapInh");
  const auto half = [&](int shift) {
    const auto all = static_cast<uint32_t>(permitted >> shift);
    return __user_cap_data_struct{all, all, static_cast<uint32_t>(inheritable >> shift)};
  };
  const __user_cap_header_struct version{_LINUX_CAPABILITY_VERSION_3};
  List list(*this);
  list.add({SYS_capset, {list.attach(version), list.attach(std::array{half(0), half(32)})}});
  return run(list);
}

// In a mount namespace of its own. No call may follow one that has failed, since it would act on
// the program's.
Status Helper::pivot_into_empty_root() {
  const auto call_with = [&](const char* text, const auto& make_call) {
    List list(*this);
    return run_one(
        list, make_call(list.attach_bytes(std::as_bytes(std::span(text, std::strlen(text) + 1)))));
  };
  TRY(run_one({SYS_unshare, {CLONE_NEWNS}}));
  TRY(call_with("/", [](uintptr_t root) {
    return SystemCall{SYS_mount, {0, root, 0, MS_REC | MS_SLAVE}};
  }));
  const Fd folder = new_empty_file_system();
  TRY_ASSIGN(const uint64_t lent, folder ? send_descriptor(folder) : failure("it cannot be made"));
  const auto entered = run_one({SYS_fchdir, {lent}});
  const auto mounted = call_with("/", [&](uintptr_t root) {
    const uintptr_t empty = root + 1;
    return SystemCall{
        SYS_move_mount,
        {lent, empty, static_cast<uint64_t>(AT_FDCWD), root, MOVE_MOUNT_F_EMPTY_PATH}};
  });
  TRY(run_one({SYS_close, {lent}}));
  TRY(entered);
  TRY(mounted);
  TRY(call_with(".", [](uintptr_t here) { return SystemCall{SYS_pivot_root, {here, here}}; }));
  TRY(call_with(".", [](uintptr_t here) { return SystemCall{SYS_umount2, {here, MNT_DETACH}}; }));
  return {};
}

// A program that later confines itself with chroot or pivot_root could get back out by way of the
// helper's root. One that may not change the helper's may not change its own either, and if another
// process could, the helper shares it.
Status Helper::leave_file_system() {
  if (!has_capability(id(), CAP_SYS_CHROOT)) {
    if (has_capability(id(), CAP_SYS_ADMIN) && may_pivot()) {
      (void)pivot_into_empty_root();
    }
    return {};
  }
  static const Fd folder = new_empty_file_system();
  if (!folder) {
    return {};  // The pager may not mount.
  }
  TRY_ASSIGN(const uint64_t lent, send_descriptor(folder));
  List list(*this);
  if (held_ != nullptr) {  // A thread that the program has had it make would get the new root too.
    TRY(held_->call({SYS_unshare, {CLONE_FS}}));
  }
  list.add({SYS_fchdir, {lent}});
  list.add({SYS_chroot, {list.attach(std::array{'.', '\0'})}});
  list.add({SYS_close, {lent}});
  return run(list);
}

// The helper is a way into the program's memory for whoever may trace it. So it must either become
// a user that nobody is, or keep all its capabilities, which keep out others of the same user.
// Should the program give those up later, the helper's filter leaves no use for them.
Status Helper::drop_identity() {
  if (!has_capability(id(), CAP_SETUID)) {
    return {};
  }
  // A change of user makes the whole process undumpable, which the program would notice.
  TRY_ASSIGN(const uint64_t dumpable, run_one({SYS_prctl, {PR_GET_DUMPABLE}}));
  List list(*this);
  list.add({SYS_setgroups});
  list.add({SYS_setresgid, {kUnusedId, kUnusedId, kUnusedId}});
  list.add({SYS_setresuid, {kUnusedRealId, kUnusedId, kUnusedId}});
  list.add({SYS_prctl, {PR_SET_DUMPABLE, dumpable}});
  TRY(run(list));
  if (file_owner_of(id()) != kUnusedId) {
    return {};  // Its user namespace lacks that id.
  }
  List rest(*this);
  const __user_cap_header_struct version{_LINUX_CAPABILITY_VERSION_3};
  const std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  TRY(run_one(rest, {SYS_capset, {rest.attach(version), rest.attach(none)}}));
  return {};
}

Status Helper::shed_privileges() {
  TRY(take_up_capabilities());
  TRY(leave_file_system());
  TRY(drop_identity());
  const auto filter = seccomp_filter(inner_id_);
  List list(*this);
  const sock_fprog program{filter.size(), reinterpret_cast<sock_filter*>(list.attach(filter))};
  list.add({SYS_prctl, {PR_SET_NO_NEW_PRIVS, 1}});
  TRY(run_one(list, {SYS_prctl, {PR_SET_SECCOMP, SECCOMP_MODE_FILTER, list.attach(program)}}));
  return {};
}

// Its code is in the program's hands. So it must run none between a privileged call that the
// program may not make and the filter that leaves no use for what the call has gained.
Status Helper::shed_privileges_under_ptrace(Tracee& helper) {
  held_ = &helper;
  Status shed = shed_privileges();
  held_ = nullptr;
  if (shed && !SeccompFilters::of(id()).has(seccomp_filter(inner_id_))) {
    shed = failure("it has tampered with its helper's seccomp filter");
  }
  if (!shed) {
    (void)helper.call({SYS_munmap, {spare_range().start, spare_range().bytes()}});
    (void)helper.call({SYS_exit});
  }
  return shed;
}

Status Helper::confine() {
  // The program can take it over, so it gets no more than that could ask for.
  run_promptly(id(), 0);
  const std::lock_guard lock(mutex_);
  const auto is_forbidden = [&](long call) { return inherited_filters_.forbid({call}); };
  constexpr std::array kPrivileged = {SYS_capset, SYS_chroot, SYS_setgroups, SYS_setresgid,
                                      SYS_setresuid};
  if (capabilities_of(id(), "CapPrm") == 0 || std::ranges::none_of(kPrivileged, is_forbidden)) {
    return shed_privileges();
  }
  return with_filter_suspended(std::bind_front(&Helper::shed_privileges_under_ptrace, this));
}

}  // namespace spillway
