// Does with its memory what each line of stdin says, and answers each with a line on stdout, so
// that a test can strike at a moment it knows. Exits with status 0 at the end of its input.
//
//   pid         answers with the process id
//   pin         locks the memory that the program has so far, so that it can outlive its pages
//   grow MIB    maps and writes that much private memory
//   share MIB   the same, shared
//   memfd MIB   the same, in a memfd
//   load MIB    reads that much into a new mapping, in one call, which must not come back short
//   load-by-parts MIB   the same, 64 KiB at a time
//   scatter N   maps and writes N lone pages, 2 MiB apart
//   write       rewrites every page
//   check       reads every page back
//   out         answers with the bytes that are not in memory
//   stride N    reads and rewrites the last mapping in steps of N pages, column by column
//   wander      reads and rewrites pages at random
//   guard       installs and removes a guard over every page: they are zeros, unless refused
//   unregister  asks a userfaultfd of its own to let go of every page, which must change none
//   confine     takes on a seccomp filter that kills for io_uring_setup and io_uring_enter
//   ring        makes an io_uring; "ring-mapped" then maps it and closes its descriptor
//   ring-hidden makes one in another thread, with neither a descriptor nor a mapping
//   userfaultfd makes one; "userfaultfd-away" registers a page with one that only a child keeps
//   pagemap     opens its /proc/self/pagemap
//   new-pids    has its future children start a new PID namespace, and gives up root
//   no-threads  becomes a user who may have no more threads
//   pin-cache   puts 1 MiB of page cache into a pipe, from where the kernel cannot drop it
//   twin        starts a process that shares this one's memory
//   bare-forks  forks many times as other C libraries do; each child exits at once
//   spawn       starts another program, which sleeps, and answers with its process id
//   spawn-late  the same, but the child waits for SIGUSR1, or 2 s, before its exec
//   crash       answers with the last mapping's address, length and sum of words, then aborts
//   crash-young the same, but a new child aborts at once, and then this process exits
//   churn       answers, then forks, reads and writes until it is killed
//
// A SIGBUS is answered with "SIGBUS address" and then ends the program.

#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <iostream>
#include <map>
#include <numeric>
#include <random>
#include <thread>

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/system.h"

namespace programs {
namespace {

void report_bus_errors() {
  struct sigaction action {};
  action.sa_sigaction = [](int, siginfo_t* info, void*) {
    dprintf(STDOUT_FILENO, "SIGBUS %p\n", info->si_addr);
  };
  action.sa_flags = static_cast<int>(SA_SIGINFO | SA_RESETHAND);
  SYS(sigaction(SIGBUS, &action, nullptr));
}

void visit_at_random(Pages& pages, size_t visits) {
  std::minstd_rand random(fresh_tag());
  for (size_t visit = 0; visit < visits; ++visit) {
    const size_t index = random() % pages.count();
    pages.check(index);
    if (visit % 2 == 0) {
      pages.write(index);
    }
  }
}

void visit_by_columns(Pages& pages, size_t step) {
  for (size_t column = 0; column < step; ++column) {
    for (size_t index = column; index < pages.count(); index += step) {
      pages.check(index);
      pages.write(index);
    }
  }
}

// At any instant there is likely to be a child that was forked a moment ago.
[[noreturn]] void churn(Pages& pages) {
  constexpr size_t kVisits = 50;
  const auto visit = [&] { visit_at_random(pages, kVisits); };
  for (;;) {
    const pid_t child = in_child([&] {
      const pid_t grandchild = in_child(visit);
      visit();
      waitpid(grandchild, nullptr, 0);
    });
    visit();
    waitpid(child, nullptr, 0);
  }
}

void guard_and_unguard(Pages& pages) {
  if (madvise(pages.at(0), pages.bytes(), kInstallGuard) == 0) {
    SYS(madvise(pages.at(0), pages.bytes(), kRemoveGuard));
    pages.now_zeros();
  }
}

void unregister(const Pages& pages) {
  const int own = own_userfaultfd(0);
  uffdio_range range{reinterpret_cast<uint64_t>(pages.at(0)), pages.bytes()};
  syscall(SYS_ioctl, own, UFFDIO_UNREGISTER, &range, 0);  // The password is still in its register.
  SYS(close(own));
}

void forbid_io_uring() {
  filter_calls({SYS_io_uring_setup, SYS_io_uring_enter}, SECCOMP_RET_KILL_PROCESS);
}

void make_ring(bool keep_descriptor) {
  io_uring_params parameters{};
  const auto ring = static_cast<int>(SYS(syscall(SYS_io_uring_setup, 1, &parameters)));
  if (!keep_descriptor) {
    SYS(mmap(nullptr, kPage, kReadWrite, MAP_SHARED, ring, 0));
    SYS(close(ring));
  }
}

void hide_ring() {
  const Pipe hidden;
  std::thread([&] {
    io_uring_params parameters{};
    const auto ring = static_cast<int>(SYS(syscall(SYS_io_uring_setup, 1, &parameters)));
    io_uring_rsrc_update place{.offset = ~0U, .data = static_cast<uint64_t>(ring)};
    SYS(syscall(SYS_io_uring_register, ring, IORING_REGISTER_RING_FDS, &place, 1));
    SYS(close(ring));
    hidden.post();
    pause();
  }).detach();
  hidden.await();
}

void give_userfaultfd_away() {
  const int own = own_userfaultfd(0);
  register_page(own, reinterpret_cast<uintptr_t>(Pages::map(1).at(0)));
  in_child([] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    SYS(execlp("sleep", "sleep", "60", nullptr));
  });
  SYS(close(own));
}

void make_bare_forks() {
  for (int round = 0; round < 30; ++round) {
    const auto child = static_cast<pid_t>(SYS(syscall(SYS_fork)));
    if (child == 0) {
      _exit(0);
    }
    join_child(child);
  }
}

void start_twin() {
  const Pages stack = Pages::map(kPagesPerMiB);
  const auto idle = [](void*) { return prctl(PR_SET_PDEATHSIG, SIGKILL) + pause(); };
  SYS(clone(idle, stack.at(stack.count()), kShareMemory | SIGCHLD, nullptr));
}

void pin_page_cache() {
  const int file = scratch_file();
  Pages source = Pages::map(kPagesPerMiB);
  source.write_all();
  SYS(write(file, source.at(0), source.bytes()));
  SYS(fsync(file));
  static const Pipe unread;
  SYS(fcntl(unread.writing_end(), F_SETPIPE_SZ, source.bytes()));
  off64_t from = 0;
  SYS(splice(file, &from, unread.writing_end(), nullptr, source.bytes(), 0));
}

constexpr uid_t kNobody = 65534;

void change_pid_namespace_for_good() {
  SYS(unshare(CLONE_NEWPID));
  SYS(setuid(kNobody));
}

void forbid_threads() {
  const rlimit none{0, 0};
  SYS(setrlimit(RLIMIT_NPROC, &none));
  SYS(setuid(kNobody));
}

void exec_when_told() {
  sigset_t told;
  sigemptyset(&told);
  sigaddset(&told, SIGUSR1);
  SYS(sigprocmask(SIG_BLOCK, &told, nullptr));
  SYS(prctl(PR_SET_NAME, "about-to-exec"));
  const timespec patience{.tv_sec = 2};
  sigtimedwait(&told, nullptr, &patience);
  SYS(execlp("sleep", "sleep", "60", nullptr));
}

void scatter(size_t count, std::vector<Pages>& memory) {
  constexpr size_t kApart = 2 * kPagesPerMiB * kPage;
  auto* all = static_cast<char*>(
      SYS(mmap(nullptr, count * kApart, kReadWrite, kPrivate | MAP_NORESERVE, -1, 0)));
  SYS(madvise(all, count * kApart, MADV_NOHUGEPAGE));
  for (size_t i = 0; i < count; ++i) {
    memory.emplace_back(all + i * kApart, 1).write_all();
  }
}

void load(size_t bytes, size_t at_once) {
  const int zeros = SYS(open("/dev/zero", O_RDONLY));
  auto* into = static_cast<char*>(SYS(mmap(nullptr, bytes, kReadWrite, kPrivate, -1, 0)));
  for (size_t done = 0; done < bytes; done += at_once) {
    const ssize_t got = SYS(read(zeros, into + done, at_once));
    EXPECT(got == static_cast<ssize_t>(at_once), "read {} bytes of {}", got, at_once);
  }
  SYS(close(zeros));
}

void describe(const Pages& pages) {
  const auto* words = reinterpret_cast<const uint64_t*>(pages.at(0));
  const uint64_t sum = std::accumulate(words, words + pages.bytes() / sizeof sum, uint64_t{0});
  std::cout << reinterpret_cast<uintptr_t>(words) << ' ' << pages.bytes() << ' ' << sum
            << std::endl;
}

[[noreturn]] void crash(const Pages& pages) {
  describe(pages);
  // So that it dies in the middle of an eviction.
  std::thread([] {
    for (Pages more = Pages::map(64 * kPagesPerMiB);;) {
      more.write_all();
    }
  }).detach();
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  std::abort();
}

std::string obey(const std::string& command, std::vector<Pages>& memory) {
  if (command == "pid") {
    return std::to_string(getpid());
  }
  if (command == "spawn") {
    return std::to_string(in_child([] { SYS(execlp("sleep", "sleep", "60", nullptr)); }));
  }
  if (command == "spawn-late") {
    return std::to_string(in_child(exec_when_told));
  }
  const std::map<std::string, std::function<void()>> preparations = {
      {"pin", [] { SYS(mlockall(MCL_CURRENT)); }},
      {"ring", [] { make_ring(true); }},
      {"ring-mapped", [] { make_ring(false); }},
      {"ring-hidden", hide_ring},
      {"userfaultfd", [] { own_userfaultfd(0); }},
      {"userfaultfd-away", give_userfaultfd_away},
      {"pagemap", [] { SYS(open("/proc/self/pagemap", O_RDONLY)); }},
      {"new-pids", change_pid_namespace_for_good},
      {"no-threads", forbid_threads},
      {"pin-cache", pin_page_cache},
      {"twin", start_twin},
      {"bare-forks", make_bare_forks},
      {"confine", forbid_io_uring}};
  if (preparations.contains(command)) {
    preparations.at(command)();
    return "ok";
  }
  if (command == "grow" || command == "share") {
    size_t mib = 0;
    std::cin >> mib;
    const int flags = command == "grow" ? kPrivate : MAP_SHARED | MAP_ANONYMOUS;
    memory.emplace_back(Pages::map(mib * kPagesPerMiB, flags)).write_all();
    return "ok";
  }
  if (command == "memfd") {
    size_t mib = 0;
    std::cin >> mib;
    const int file = SYS(memfd_create("puppet", 0));
    SYS(ftruncate(file, static_cast<off_t>(mib * kPagesPerMiB * kPage)));
    memory.emplace_back(Pages::map(mib * kPagesPerMiB, MAP_SHARED, file)).write_all();
    return "ok";
  }
  if (command == "load" || command == "load-by-parts") {
    size_t mib = 0;
    std::cin >> mib;
    const size_t bytes = mib * kPagesPerMiB * kPage;
    load(bytes, command == "load" ? bytes : 16 * kPage);
    return "ok";
  }
  if (command == "scatter") {
    size_t count = 0;
    std::cin >> count;
    scatter(count, memory);
    return "ok";
  }
  if (command == "stride") {
    size_t step = 0;
    std::cin >> step;
    visit_by_columns(memory.back(), step);
    return "ok";
  }
  if (command == "crash-young") {
    describe(memory.back());
    SYS(waitpid(in_child(std::abort), nullptr, 0));
    std::exit(0);
  }
  if (command == "crash") {
    crash(memory.back());
  }
  size_t out = 0;
  for (Pages& pages : memory) {
    if (command == "write") {
      pages.write_all();
    } else if (command == "check") {
      pages.check_all();
    } else if (command == "wander") {
      visit_at_random(pages, pages.count());
    } else if (command == "guard") {
      guard_and_unguard(pages);
    } else if (command == "unregister") {
      unregister(pages);
    } else if (command == "out") {
      out += pages.pages_out() * kPage;
    } else {
      EXPECT(command == "churn", "unknown command {}", command);
      std::cout << "ok" << std::endl;
      churn(pages);
    }
  }
  return command == "out" ? std::to_string(out) : "ok";
}

}  // namespace
}  // namespace programs

int main() {
  programs::report_bus_errors();
  std::vector<programs::Pages> memory;
  for (std::string command; std::cin >> command;) {
    std::cout << programs::obey(command, memory) << std::endl;
  }
  EXPECT(std::ferror(stdin) == 0, "cannot read a command: {}", std::strerror(errno));
  return 0;
}
