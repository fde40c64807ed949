// Things that stand in an eviction's way.

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "hazards/hazard.h"

namespace programs {
namespace {

pid_t in_doomed_child(const std::function<void()>& body) {
  return in_child([&] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    body();
  });
}

void end_child(pid_t child) {
  SYS(kill(child, SIGKILL));
  SYS(waitpid(child, nullptr, 0));
}

HAZARD(executable_pieces_beside_a_flood) {
  constexpr size_t kPiece = 8;
  Pages pages = Pages::map(oversize_pages());
  size_t made = 0;
  spill(pages);
  for (size_t first = 0; first + kPiece <= pages.count(); first += kPiece) {
    made +=
        mprotect(pages.at(first + 1), (kPiece - 1) * kPage, kReadWrite | PROT_EXEC) == 0 ? 1 : 0;
  }
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTFORK));
  const pid_t flood = in_doomed_child([] {
    for (const size_t bytes = limit_pages() * kPage;;) {
      munmap(mmap(nullptr, bytes, kReadWrite, kPrivate | MAP_POPULATE, -1, 0), bytes);
    }
  });
  for (const time_t until = time(nullptr) + 6; time(nullptr) < until;) {
    pages.check_all();
  }
  end_child(flood);
  std::ifstream maps("/proc/self/maps");
  size_t left = 0;
  for (std::string line; std::getline(maps, line);) {
    left += line.find(" rwxp ") != line.npos ? 1 : 0;
  }
  EXPECT(left >= made, "{} pieces are no longer executable", made - left);
}

HAZARD(executable_memory_cannot_be_made_again) {
  constexpr int kSetMdwe = 65;
  constexpr int kReturn = 0xc3;
  const Pages code = Pages::map(limit_pages() / 2);
  std::memset(code.at(0), kReturn, code.bytes());
  SYS(mprotect(code.at(0), code.bytes(), kReadWrite | PROT_EXEC));
  SYS(prctl(kSetMdwe, 1, 0, 0, 0));
  Pages pages = spilled();
  for (const time_t until = time(nullptr) + 3; time(nullptr) < until;) {
    pages.write_all();
  }
  for (size_t i = 0; i < code.count(); ++i) {
    reinterpret_cast<void (*)()>(code.at(i))();
  }
}

// As `gdb -p` does.
std::vector<pid_t> stop_all_threads(pid_t process) {
  std::vector<pid_t> threads;
  DIR* folder = opendir(fmt::format("/proc/{}/task", process).c_str());
  while (const dirent* entry = readdir(folder)) {
    if (const auto thread = static_cast<pid_t>(std::strtol(entry->d_name, nullptr, 10))) {
      SYS(ptrace(PTRACE_SEIZE, thread, 0, 0));
      threads.push_back(thread);
    }
  }
  closedir(folder);
  for (auto thread = threads.rbegin(); thread != threads.rend(); ++thread) {
    SYS(ptrace(PTRACE_INTERRUPT, *thread, 0, 0));
  }
  for (const pid_t thread : threads) {
    SYS(waitpid(thread, nullptr, __WALL));
  }
  return threads;
}

void debug(bool busy, int times) {
  const Pipe ready;
  const Pipe resumed;
  const pid_t child = in_doomed_child([&] {
    Pages pages = spilled();
    ready.post();
    for (pollfd told{resumed.reading_end(), POLLIN}; poll(&told, 1, busy ? 0 : -1) <= 0;) {
      pages.check_all();
    }
    pages.check_all();
  });
  ready.await();
  for (int time = 0; time < times; ++time) {
    usleep(50'000);
    const std::vector<pid_t> threads = stop_all_threads(child);
    Pages symbols = Pages::map(limit_pages() / 4);
    symbols.write_all();
    symbols.check_all();
    SYS(munmap(symbols.at(0), symbols.bytes()));
    for (const pid_t thread : threads) {
      SYS(ptrace(PTRACE_DETACH, thread, 0, 0));
    }
  }
  resumed.post();
  join_child(child);
}

HAZARD(debugger_needs_memory) {
  debug(false, 1);
}

HAZARD(debugger_comes_during_evictions) {
  debug(true, 4);
}

HAZARD(pages_are_read_and_rewritten_at_random) {
  Pages pages = Pages::map(limit_pages() * 5 / 4);
  pages.write_all();
  expect_were_out(pages.pages_out(), limit_pages() / 8);
  std::minstd_rand random(fresh_tag());
  for (int round = 0; round < 2; ++round) {
    for (size_t visit = 0; visit < 2 * pages.count(); ++visit) {
      const size_t index = random() % pages.count();
      pages.check(index);
      if (round % 2 == 1) {
        pages.write(index);
      }
    }
  }
}

}  // namespace
}  // namespace programs
