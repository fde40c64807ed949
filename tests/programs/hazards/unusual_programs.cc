// Sandboxes, emulators, sanitized programs and those under limits of their own.

#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/rseq.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <string>
#include <thread>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(seccomp_allows_only_usual_advice) {
  constexpr uint32_t kFirstUnusualAdvice = 32;
  for (const uint32_t verdict : {SECCOMP_RET_KILL_PROCESS, SECCOMP_RET_ERRNO | EINVAL}) {
    join_child(in_child([&] {
      std::array<sock_filter, 6> code = {
          {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3),
           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
           BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kFirstUnusualAdvice, 0, 1),
           BPF_STMT(BPF_RET | BPF_K, verdict), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
      install_filter(code);
      spilled().check_all();
    }));
  }
}

HAZARD(seccomp_kills_on_ioctl) {
  filter_calls({SYS_ioctl}, SECCOMP_RET_KILL_PROCESS);
  spilled().check_all();
}

HAZARD(seccomp_allows_reads_of_standard_input_only) {
  std::array<sock_filter, 6> code = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_read, 0, 3),
       BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[0])),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, STDIN_FILENO, 1, 0),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  install_filter(code);
  spilled().check_all();
}

volatile char dispatch_selector = 0;
volatile int dispatched_calls = 0;

HAZARD(system_calls_are_dispatched_to_the_program) {
  Pages pages = Pages::map(oversize_pages());
  pages.write(0);
  signal(SIGSYS, [](int) {
    dispatch_selector = SYSCALL_DISPATCH_FILTER_ALLOW;
    dispatched_calls = dispatched_calls + 1;
  });
  alarm(60);
  SYS(prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, 0, 0, &dispatch_selector));
  const Tag tag = fresh_tag();
  dispatch_selector = SYSCALL_DISPATCH_FILTER_BLOCK;
  for (size_t page = 0; page < pages.count(); ++page) {
    write_page(pages.at(page), tag);
    pages.now_holds(page, tag);
  }
  syscall(SYS_getppid);
  EXPECT(dispatched_calls == 1, "{} calls were dispatched", int{dispatched_calls});
  expect_overflow_out(pages.pages_out());
  pages.check_all();
}

// Valgrind does so.
HAZARD(the_vdso_is_unmapped) {
  join_child(in_child([] {
    std::ifstream maps("/proc/self/maps");
    std::string line;
    while (std::getline(maps, line) && !line.ends_with("[vdso]")) {
    }
    char* end = nullptr;
    const uintptr_t start = std::strtoull(line.c_str(), &end, 16);
    const size_t bytes = std::strtoull(end + 1, nullptr, 16) - start;
    Pages pages = Pages::map(oversize_pages());
    if (munmap(reinterpret_cast<void*>(start), bytes) == 0) {  // Some kernels have it sealed.
      spill(pages);
      pages.check_all();
    }
  }));
  spilled();
}

// The kernel writes to a thread's rseq area as that resumes. Here the area is kept from it while
// pages leave.
HAZARD(a_bare_threads_rseq_area_waits_for_eviction) {
  constexpr uint32_t kRseqBytes = 32;
  const Pages first = spilled();
  SYS(munmap(first.at(0), first.bytes()));
  char* const area =
      static_cast<char*>(SYS(mmap(nullptr, kPage, kReadWrite, kPrivate | MAP_POPULATE, -1, 0)));
  const int gate = own_userfaultfd(0);
  register_page(gate, reinterpret_cast<uintptr_t>(area));
  const Pipe ready;
  const Pipe done;
  const std::jthread sleeper([&] {
    SYS(syscall(SYS_set_robust_list, nullptr, sizeof(robust_list_head)));
    syscall(SYS_rseq, static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset, kRseqBytes,
            RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
    SYS(syscall(SYS_rseq, area, kRseqBytes, 0, RSEQ_SIG));
    ready.post();
    done.await();
  });
  ready.await();
  usleep(100'000);
  SYS(madvise(area, kPage, MADV_DONTNEED));
  alarm(60);
  Pages pages = Pages::map(oversize_pages());
  for (size_t page = 0; page < pages.count(); ++page) {
    pages.write(page);
    if (page % 32 == 0) {
      usleep(3000);  // So that the throttle does not wake the thread first.
    }
  }
  expect_overflow_out(pages.pages_out());
  SYS(close(gate));
  done.post();
  pages.check_all();
}

// Takes all that the limit allows, and only then uses it.
void use_up(int resource) {
  constexpr size_t kPart = 64 * kPage;
  std::vector<Pages> parts(oversize_pages() * kPage / kPart, Pages(nullptr, kPart / kPage));
  for (Pages& part : parts) {
    part.now_at(Pages::map(part.count()).at(0), part.count());
  }
  rlimit limit{};
  SYS(getrlimit(resource, &limit));
  const rlimit before = limit;
  limit.rlim_cur = oversize_pages() * kPage;
  alarm(60);
  SYS(setrlimit(resource, &limit));
  for (Pages& part : parts) {
    part.write_all();
  }
  rlimit after{};
  SYS(getrlimit(resource, &after));
  SYS(setrlimit(resource, &before));
  EXPECT(after.rlim_cur == limit.rlim_cur, "the limit has become {}", after.rlim_cur);
  size_t out = 0;
  for (const Pages& part : parts) {
    out += part.pages_out();
  }
  expect_overflow_out(out);
  for (const Pages& part : parts) {
    part.check_all();
  }
}

HAZARD(the_limit_on_data_is_used_up) {
  use_up(RLIMIT_DATA);
}

HAZARD(the_limit_on_address_space_is_used_up) {
  use_up(RLIMIT_AS);
}

// For a process whose children are to be in another PID namespace.
void fill_and_fork(bool child_is_first) {
  alarm(60);
  const int lowest_free = SYS(dup(0));
  SYS(close(lowest_free));
  const Pages pages = spilled();
  EXPECT(dup(0) == lowest_free && dup(0) == lowest_free + 1, "it has gained a descriptor");
  join_child(in_child([&] {
    EXPECT(getppid() == 0 && (getpid() == 1) == child_is_first,
           "the child is in another namespace");
    pages.check_all();
  }));
  pages.check_all();
}

HAZARD(children_are_to_start_a_pid_namespace) {
  SYS(unshare(CLONE_NEWPID));
  fill_and_fork(true);
}

HAZARD(children_are_to_join_a_pid_namespace) {
  SYS(unshare(CLONE_NEWPID));
  const pid_t first = in_child([] { sleep(60); });
  fill_and_fork(false);
  SYS(kill(first, SIGKILL));
}

void page_under_a_limit_of(int resource, rlim_t most) {
  constexpr uid_t kSomebody = 54321;
  const rlimit limit{most, most};
  SYS(setrlimit(resource, &limit));
  SYS(setuid(kSomebody));
  spilled().check_all();
}

HAZARD(no_descriptor_may_be_opened) {
  page_under_a_limit_of(RLIMIT_NOFILE, 0);
}

HAZARD(no_thread_may_be_started) {
  page_under_a_limit_of(RLIMIT_NPROC, 0);
}

HAZARD(all_new_memory_is_locked) {
  Pages pages = Pages::map(oversize_pages());
  SYS(mlockall(MCL_FUTURE));
  spill(pages);
  pages.check_all();
}

// It may then only read, write and exit.
HAZARD(seccomp_is_strict) {
  const Pages pages = spilled();
  SYS(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT));
  pages.check_all();
  syscall(SYS_exit, 0);
}

}  // namespace
}  // namespace programs
