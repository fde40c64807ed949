// How a helper gets into a process.

#include <fcntl.h>
#include <linux/close_range.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "container/procfs.h"
#include "os/threads.h"
#include "pager/process/helper/call_ban.h"
#include "pager/process/helper/helper.h"
#include "pager/process/helper/helper_list.h"
#include "pager/process/helper/obstacles.h"
#include "pager/process/helper/own_pid_namespace.h"
#include "pager/process/helper/reset_on_fork.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/memory/userfaultfd.h"

namespace spillway {
namespace {

constexpr uint64_t kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
constexpr uint64_t kNoFile = ~uint64_t{0};
// Without CLONE_FS: a program that shares that cannot enter a mount namespace.
constexpr uint64_t kThreadFlags =
    CLONE_VM | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM;

// Far from where the kernel puts mappings, so never in a hole that the program means to reuse. This
// is well above the executable and its heap, where sanitizers too allow a program's mappings.
uintptr_t random_remote_address() {
  uint32_t random = 0;
  (void)!::getrandom(&random, sizeof random, 0);
  return 0x5670'0000'0000 + uint64_t{random % 32'000} * kHugePageSize;
}

// Stepping into its own PID namespace can get a process killed. So that is spared one as small as
// `unshare --fork` or `nsenter`, which has nothing worth paging.
bool is_worth_changing_namespace(pid_t thread) {
  constexpr uint64_t kLeastResidentBytes = 8 * kMiB;
  return thread_stat(thread).value_or(TaskStat{}).resident_bytes >= kLeastResidentBytes;
}

Result<uint64_t> clone_thread(Tracee& thread, uint64_t flags) {
  const ResetOnFork reset(thread.id());
  const SystemCall clone{SYS_clone, {flags}};
  Result<uint64_t> id = thread.call(clone);
  if (!id && id.error().code == EINVAL && obstacles::has_changed_pid_namespace(thread.id())) {
    id = is_worth_changing_namespace(thread.id()) ? call_in_own_pid_namespace(thread, clone) : id;
    if (!id && (id.error().code == EINVAL || id.error().code == EPERM)) {
      return Error{EINVAL, obstacles::changed_pid_namespace().message};
    }
  }
  if (!id && id.error().code == EAGAIN) {
    return Error{EAGAIN, obstacles::no_room_for_a_thread().message};
  }
  return id;
}

// As a stack, it does not count against the program's RLIMIT_DATA when it is writable.
Result<uintptr_t> map_own_range(Tracee& thread) {
  const auto map = [&](uint64_t bytes) {
    return thread.call({SYS_mmap,
                        {random_remote_address(), bytes, PROT_READ | PROT_EXEC,
                         kAnonymous | MAP_GROWSDOWN, kNoFile}});
  };
  if (auto whole = map(Helper::kOwnRangeBytes); whole || whole.error().code != EAGAIN) {
    return whole;
  }
  // After mlockall(MCL_FUTURE), a new mapping must fit in RLIMIT_MEMLOCK. One that has been
  // unlocked may grow beyond that.
  const auto page = map(kPageSize);
  if (!page) {
    return page.error().code == EAGAIN ? obstacles::no_room_to_lock() : page.error();
  }
  (void)thread.call({SYS_munlock, {*page, kPageSize}});
  auto grown =
      thread.call({SYS_mremap, {*page, kPageSize, Helper::kOwnRangeBytes, MREMAP_MAYMOVE}});
  if (!grown) {
    (void)thread.call({SYS_munmap, {*page, kPageSize}});
  }
  return grown;
}

// These two are the only calls that the helper cannot make under ptrace.
Status check_helper_can_listen(const SeccompFilters& filters) {
  if (filters.forbid({SYS_read, {helper_code::kListDescriptor, 0, helper_code::kListBytes}}) ||
      filters.forbid({SYS_write, {helper_code::kDoneDescriptor, 0, sizeof(uint64_t)}})) {
    return failure("its seccomp filter forbids read or write, which paging needs");
  }
  return {};
}

// The number came through memory that the program can write. A file that only played the part, as
// one on FUSE could, would name descriptors of the pager's own in the events that it faked.
Result<Fd> borrow_genuine(const ThreadHandle& helper, uint64_t descriptor, std::string_view kind) {
  TRY_ASSIGN(Fd ours, helper.borrow_descriptor(static_cast<int>(descriptor)));
  std::error_code ignored;
  if (std::filesystem::read_symlink(path_to(ours), ignored) != fmt::format("anon_inode:{}", kind)) {
    return failure("it has put another file in the place of its {}", kind);
  }
  return ours;
}

}  // namespace

Result<std::unique_ptr<Helper>> Helper::inject(pid_t stopped_thread,
                                               std::span<const pid_t> neighbours) {
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(stopped_thread));
  std::unique_ptr<Helper> helper(new Helper);
  helper->inherited_filters_ = SeccompFilters::of(stopped_thread);
  TRY(check_helper_can_listen(helper->inherited_filters_));
  const bool shares_root = helper->must_share_root(stopped_thread, neighbours);
  TRY_ASSIGN(Tracee borrowed, Tracee::take(stopped_thread, instruction));
  const Status cloned = [&]() -> Status {
    TRY_ASSIGN(const uintptr_t start, map_own_range(borrowed));
    helper->own_range_ = {start, start + kOwnRangeBytes};
    // Its lowest part must not grow when the program reads below it.
    TRY(borrowed.call({SYS_mmap,
                       {start, helper_code::kListOffset, PROT_READ | PROT_EXEC,
                        kAnonymous | MAP_FIXED, kNoFile}}));
    TRY(borrowed.write_code(start, helper_code::bytes()));
    const uintptr_t list = start + helper_code::kListOffset;
    TRY(borrowed.call(
        {SYS_mprotect, {list, helper->own_range_.end - list, PROT_READ | PROT_WRITE}}));
    if (borrowed.call({SYS_prctl, {PR_GET_TID_ADDRESS, list}})) {
      TRY(read_memory(stopped_thread, list,
                      std::as_writable_bytes(std::span(&helper->exit_word_, 1))));
    }
    TRY_ASSIGN(const uint64_t id,
               clone_thread(borrowed, kThreadFlags | (shares_root ? CLONE_FS : 0)));
    helper->inner_id_ = static_cast<pid_t>(id);
    return {};
  }();
  if (!cloned && !helper->own_range_.empty()) {
    (void)borrowed.call({SYS_munmap, {helper->own_range_.start, kOwnRangeBytes}});
  }
  const Status given_back = borrowed.give_back();
  TRY(cloned);
  TRY(given_back);

  // Only the thread that we trace can be taken, so the handle that was opened before is of that.
  Result<ThreadHandle> handle = ThreadHandle::open(borrowed.cloned_thread());
  TRY_ASSIGN(Tracee thread, Tracee::take(borrowed.cloned_thread(), instruction));
  const Status started = [&]() -> Status {
    TRY_ASSIGN(helper->thread_, std::move(handle));
    return helper->start(thread, shares_root);
  }();
  if (!started) {
    (void)thread.call({SYS_munmap, {helper->own_range_.start, kOwnRangeBytes}});
    (void)thread.call({SYS_exit});
    return started.error();
  }
  return helper;
}

// The answer goes where no list reaches, since that page is sure to be there.
Result<uintptr_t> Helper::exit_word_of(pid_t stopped_thread) const {
  const uintptr_t answer = spare_range().start - sizeof(uintptr_t);
  if (!thread_.lives()) {
    return failure("its helper has gone");
  }
  TRY_ASSIGN(Tracee thread,
             Tracee::take(stopped_thread, own_range_.start + helper_code::syscall_offset()));
  // A filter of the program's own might kill it for asking.
  const bool may_ask = thread.unfiltered() || status_number(stopped_thread, "Seccomp_filters") <=
                                                  status_number(::getpid(), "Seccomp_filters") + 1;
  const std::lock_guard lock(answer_mutex_);
  const auto asked =
      may_ask ? thread.call({SYS_prctl, {PR_GET_TID_ADDRESS, answer}}) : failure("not asked");
  TRY(thread.give_back());
  TRY(asked);
  uintptr_t word = 0;
  TRY(thread_.read(answer, std::as_writable_bytes(std::span(&word, 1))));
  return word;
}

Status Helper::remove_remains(pid_t stopped_thread) const {
  // After an exec, whatever lies there is the next program's.
  std::vector<std::byte> code(helper_code::bytes().size());
  if (!peek_memory(stopped_thread, own_range_.start, code) ||
      !std::ranges::equal(code, helper_code::bytes())) {
    return {};
  }
  TRY_ASSIGN(const uintptr_t instruction, find_syscall_instruction(stopped_thread));
  TRY_ASSIGN(Tracee borrowed, Tracee::take(stopped_thread, instruction));
  (void)borrowed.call(
      {SYS_munmap, {own_range_.start, helper_code::kListOffset + helper_code::kListBytes}});
  return borrowed.give_back();
}

Status Helper::start(Tracee& thread, bool shares_root) {
  const uintptr_t list = own_range_.start + helper_code::kListOffset;
  if (!shares_root) {  // Or it would keep the program's old directory busy.
    TRY(thread.write_code(list, std::as_bytes(std::span("/"))));
    (void)thread.call({SYS_chdir, {list}});
  }
  TRY(thread.call({SYS_close_range, {0, ~0U, CLOSE_RANGE_UNSHARE}}));
  // With no descriptor left, the next ones are 0 and 1, and after the close, 1 again.
  TRY(thread.call({SYS_socketpair, {AF_UNIX, SOCK_SEQPACKET, 0, list}}));
  TRY_ASSIGN(lists_, thread_.borrow_descriptor(1));
  TRY(thread.call({SYS_close, {1}}));
  // Answering through the socket would allocate memory, which fails at the limit.
  TRY(thread.call({SYS_eventfd2, {0, EFD_NONBLOCK}}));
  TRY_ASSIGN(done_, thread_.borrow_descriptor(helper_code::kDoneDescriptor));
  // At the limit there would be no memory for the list's pages.
  for (uint64_t offset = 0; offset < helper_code::kListBytes; offset += kPageSize) {
    TRY(thread.write_code(list + offset, std::array<std::byte, 1>{}));
  }
  TRY(thread.launch(own_range_.start + helper_code::entry_offset()));

  List first(*this);
  first.add({SYS_prctl, {PR_SET_NAME, first.attach(kThreadName)}});
  first.add({SYS_madvise, {own_range_.start, own_range_.bytes(), MADV_DONTFORK}});
  first.add({SYS_madvise, {own_range_.start, own_range_.bytes(), MADV_NOHUGEPAGE}});
  first.add({SYS_munlock, {own_range_.start, own_range_.bytes()}});
  first.add({SYS_madvise, {spare_range().start, spare_range().bytes(), MADV_DONTDUMP}});
  // After mlockall(MCL_FUTURE), it has been filled.
  first.add({SYS_madvise, {spare_range().start, spare_range().bytes(), MADV_DONTNEED}});
  for (size_t lane = 0; lane < kStagingLanes; ++lane) {
    // Or else using it would split a mapping, which fails at vm.max_map_count. Nothing may undo it.
    const uint64_t unlike_its_neighbours = lane % 2 == 0 ? MADV_RANDOM : MADV_SEQUENTIAL;
    first.add({SYS_madvise, {staging(lane).start, staging(lane).bytes(), unlike_its_neighbours}});
    // Leaves a page table behind, which at the limit there would be no memory for.
    first.add({SYS_madvise, {staging(lane).start, kPageSize, MADV_POPULATE_WRITE}});
    first.add({SYS_madvise, {staging(lane).start, kPageSize, MADV_DONTNEED}});
  }
  first.add({SYS_mprotect, {spare_range().start, spare_range().bytes(), PROT_NONE}});
  return run(first);
}

Result<Range> Helper::map_inherited_pages(uintptr_t hint, uint64_t pages) {
  TRY_ASSIGN(const uintptr_t start,
             run_one({SYS_mmap, {hint, pages * kPageSize, PROT_NONE, kAnonymous, kNoFile}}));
  TRY(run_one({SYS_madvise, {start, pages * kPageSize, MADV_WIPEONFORK}}));
  return Range::of_pages(start, pages);
}

Status Helper::map_empty_file(uintptr_t page, std::string_view name) {
  const Fd file(::memfd_create(std::string(name).c_str(), MFD_CLOEXEC));
  if (!file) {
    return errno_failure("make an empty file");
  }
  TRY_ASSIGN(const uint64_t lent, send_descriptor(file));
  const auto mapped =
      run_one({SYS_mmap, {page, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_FIXED, lent}});
  TRY(run_one({SYS_close, {lent}}));
  TRY(mapped);
  return {};
}

// Returns the descriptor's number in the helper's table.
Result<int> Helper::send_descriptor(const Fd& descriptor) {
  const std::lock_guard lock(mutex_);
  using Control = std::array<std::byte, CMSG_SPACE(sizeof(int))>;
  List list(*this);
  const uintptr_t control_address = list.attach(Control{});
  const msghdr wanted{.msg_control = reinterpret_cast<void*>(control_address),
                      .msg_controllen = sizeof(Control)};
  list.add({SYS_recvmsg, {helper_code::kListDescriptor, list.attach(wanted)}});

  alignas(cmsghdr) Control control{};
  char byte = 0;
  iovec body{&byte, 1};
  const msghdr message{.msg_iov = &body,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  int number = descriptor.get();
  std::memcpy(CMSG_DATA(header), &number, sizeof number);
  Status sent;
  TRY(run(list, [&] {
    if (::sendmsg(lists_.get(), &message, MSG_NOSIGNAL) < 0) {
      sent = errno_failure("pass a descriptor to the helper");
      ::send(lists_.get(), &byte, 1, MSG_NOSIGNAL);  // It is waiting for something.
    }
  }));
  TRY(sent);
  TRY(thread_.read(control_address, control));
  std::memcpy(&number, CMSG_DATA(header), sizeof number);
  if (header->cmsg_type != SCM_RIGHTS) {
    return failure("the helper did not get a descriptor");
  }
  return number;
}

Result<Helper::Ban> Helper::ban_calls(call_ban::Rings rings) {
  const Status imposed = impose_call_ban(rings);
  if (imposed || imposed.error().code != EACCES) {
    TRY(imposed);
    return Ban::kImposed;
  }
  TRY(run_one({SYS_prctl, {PR_SET_NO_NEW_PRIVS, 1}}));  // It spreads with the filter.
  TRY(impose_call_ban(rings));
  return Ban::kImposedWithNoNewPrivileges;
}

Status Helper::impose_call_ban(call_ban::Rings rings) {
  const std::vector<sock_filter> filter = call_ban::filter(rings);
  List list(*this);
  const uintptr_t code = list.attach_bytes(std::as_bytes(std::span(filter)));
  const sock_fprog program{static_cast<uint16_t>(filter.size()),
                           reinterpret_cast<sock_filter*>(code)};
  constexpr uint64_t kOnAllThreads =
      SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_TSYNC_ESRCH | SECCOMP_FILTER_FLAG_SPEC_ALLOW;
  const auto imposed = run_one(
      list, {SYS_seccomp,
             {SECCOMP_SET_MODE_FILTER, kOnAllThreads, list.attach(program), call_ban::kPassword}});
  if (!imposed && imposed.error().code == ESRCH && alive()) {
    return obstacles::differing_filters();
  }
  TRY(imposed);
  inherited_filters_.add(filter);
  return {};
}

// An io_uring cannot be sent over a socket, and the program's seccomp filter may forbid making one.
// But the answer to a call that the helper's own filter refers to us can carry any descriptor.
// The container's listener does as well, and needs no call that a hardened program would forbid.
Result<uint64_t> Helper::plant_descriptor(const Fd& descriptor, CallListener* shared) {
  if (shared != nullptr) {
    Result<uint64_t> planted =
        shared->hand_over(descriptor, id(), [this] { return run_one(call_ban::kCallToListener); });
    if (!planted || *planted != 0) {  // Or else it was not referred, and has read nothing.
      return planted;
    }
  }
  const std::array<sock_filter, 6> filter = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_close, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(kNoFile), 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  List list(*this);
  const sock_fprog program{filter.size(), reinterpret_cast<sock_filter*>(list.attach(filter))};
  list.add({SYS_prctl, {PR_SET_NO_NEW_PRIVS, 1}});
  const auto theirs = run_one(
      list, {SYS_seccomp,
             {SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, list.attach(program)}});
  if (!theirs && theirs.error().code == EBUSY) {
    return failure("its seccomp filter already has a listener, and there can be only one");
  }
  TRY(theirs);
  TRY_ASSIGN(Fd listener, borrow_genuine(thread_, *theirs, "seccomp notify"));
  TRY(run_one({SYS_close, {*theirs}}));
  return CallListener(std::move(listener)).hand_over(descriptor, id(), [this] {
    return run_one({SYS_close, {kNoFile}});
  });
}

Status Helper::map_keep_alive(const FdKeepAlive& keep_alive, CallListener* listener) {
  TRY_ASSIGN(const uint64_t ring, plant_descriptor(keep_alive.ring(), listener));
  const auto mapped = run_one({SYS_mmap, {0, kPageSize, PROT_NONE, MAP_SHARED, ring}});
  TRY(run_one({SYS_close, {ring}}));
  TRY(mapped);
  return {};
}

// Through the device if there is one: the system call needs a privilege that the program may lack,
// and seccomp profiles deny it.
Result<Fd> Helper::new_userfaultfd() {
  uint64_t made = 0;
  if (const auto device = open_file("/dev/userfaultfd", O_RDWR)) {
    TRY_ASSIGN(const uint64_t lent, send_descriptor(*device));
    const auto created =
        run_one({SYS_ioctl, {lent, kNewUserfaultfdIoctl, O_NONBLOCK, call_ban::kPassword}});
    TRY(run_one({SYS_close, {lent}}));
    TRY_ASSIGN(made, created);
  } else {
    TRY_ASSIGN(made, run_one({SYS_userfaultfd, {O_NONBLOCK, 0, 0, call_ban::kPassword}}));
  }
  auto ours = borrow_genuine(thread_, made, "[userfaultfd]");
  TRY(run_one({SYS_close, {made}}));
  return ours;
}

Status Helper::keep(const Fd& userfaultfd) {
  TRY_ASSIGN(userfaultfd_, send_descriptor(userfaultfd));
  return {};
}

}  // namespace spillway
