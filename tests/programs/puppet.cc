// Does with its memory what each line of stdin says, and answers each with a line on stdout, so
// that a test can strike at a moment it knows. Exits with status 0 at the end of its input.
//
//   pid         answers with the process id
//   pin         locks the memory that the program has so far, so that it can outlive its pages
//   grow MIB    maps and writes that much private memory
//   share MIB   the same, shared
//   memfd MIB   the same, in a memfd
//   windows MIB fills a memfd of that size through one populated mapping of a MiB after another
//   load MIB    reads that much into a new mapping, in one call, which must not come back short
//   load-by-parts MIB   the same, 64 KiB at a time
//   spin        starts a thread that computes for ever
//   write       rewrites every page
//   check       reads every page back
//   out         answers with the bytes that are not in memory
//   stride N    reads and rewrites the last mapping in steps of N pages, column by column
//   wander      reads and rewrites pages at random
//   describe    answers with the last mapping's address, length and sum of words
//   crash       the same, and then aborts
//   churn       answers, then forks, reads and writes until it is killed
//
// A SIGBUS is answered with "SIGBUS address" and then ends the program.

#include <fcntl.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <iostream>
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

void load(size_t bytes, size_t at_once) {
  const int zeros = SYS(open("/dev/zero", O_RDONLY));
  auto* into = static_cast<char*>(SYS(mmap(nullptr, bytes, kReadWrite, kPrivate, -1, 0)));
  for (size_t done = 0; done < bytes; done += at_once) {
    const ssize_t got = SYS(read(zeros, into + done, at_once));
    EXPECT(got == static_cast<ssize_t>(at_once), "read {} bytes of {}", got, at_once);
  }
  SYS(close(zeros));
}

void fill_by_windows(size_t mib) {
  constexpr size_t kWindow = kPagesPerMiB * kPage;
  const int file = SYS(memfd_create("windows", 0));
  SYS(ftruncate(file, static_cast<off_t>(mib * kWindow)));
  for (size_t at = 0; at < mib * kWindow; at += kWindow) {
    void* window = SYS(mmap(nullptr, kWindow, kReadWrite, MAP_SHARED | MAP_POPULATE, file,
                            static_cast<off_t>(at)));
    std::memset(window, 1, kWindow);
    SYS(munmap(window, kWindow));
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

std::string describe(const Pages& pages) {
  const auto* words = reinterpret_cast<const uint64_t*>(pages.at(0));
  const uint64_t sum = std::accumulate(words, words + pages.bytes() / sizeof sum, uint64_t{0});
  return fmt::format("{} {} {}", reinterpret_cast<uintptr_t>(words), pages.bytes(), sum);
}

[[noreturn]] void crash(const Pages& pages) {
  std::cout << describe(pages) << std::endl;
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
  if (command == "pin") {
    SYS(mlockall(MCL_CURRENT));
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
  if (command == "spin") {
    std::thread([] {
      while (true) {
        std::this_thread::yield();
      }
    }).detach();
    return "ok";
  }
  if (command == "windows") {
    size_t mib = 0;
    std::cin >> mib;
    fill_by_windows(mib);
    return "ok";
  }
  if (command == "load" || command == "load-by-parts") {
    size_t mib = 0;
    std::cin >> mib;
    const size_t bytes = mib * kPagesPerMiB * kPage;
    load(bytes, command == "load" ? bytes : 16 * kPage);
    return "ok";
  }

  if (command == "stride") {
    size_t step = 0;
    std::cin >> step;
    visit_by_columns(memory.back(), step);
    return "ok";
  }

  if (command == "describe") {
    return describe(memory.back());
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
