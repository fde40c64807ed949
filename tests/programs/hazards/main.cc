// Usage: hazards NAME LIMIT_MIB, under a memory limit of that size. With no arguments, lists names.

#include <signal.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>
#include <string>

#include "hazards/hazard.h"

namespace programs {
namespace {

const char* limit_mib = nullptr;

std::map<std::string, void (*)()>& hazards() {
  static std::map<std::string, void (*)()> all;
  return all;
}

}  // namespace

bool register_hazard(const char* name, void (*body)()) {
  return hazards().emplace(name, body).second;
}

size_t limit_pages() {
  return std::stoul(limit_mib) * kPagesPerMiB;
}

size_t oversize_pages() {
  return limit_pages() * 3 / 2;
}

void expect_overflow_out(size_t pages_out, std::source_location where) {
  // Half of the overflow, since pages move while mincore() counts them.
  expect_were_out(pages_out, (oversize_pages() - limit_pages()) / 2, where);
}

void spill(Pages& pages, std::source_location where) {
  pages.write_all();
  expect_overflow_out(pages.pages_out(), where);
}

Pages spilled(std::source_location where) {
  Pages pages = Pages::map(oversize_pages());
  spill(pages, where);
  return pages;
}

Pages spilled_shared(std::source_location where) {
  Pages pages = Pages::map(oversize_pages(), kAnonymousShared);
  spill(pages, where);
  return pages;
}

void press_on_memory() {
  for (int round = 0; round < 2; ++round) {
    const Pages pressure = spilled_shared();
    pressure.check_all();
    SYS(munmap(pressure.at(0), pressure.bytes()));
  }
}

void press_with_unmapped_pages() {
  constexpr size_t kPagesAtOnce = 16;
  // Pages that are used again join the kernel's active list, which ages only as it grows.
  constexpr int kUses = 3;
  constexpr size_t kMargin = 32 * kPagesPerMiB;  // Reading ahead must not fetch its neighbours.
  const Pages pressure = Pages::map(oversize_pages() + 2 * kMargin, kAnonymousShared);
  for (size_t first = kMargin; first < kMargin + oversize_pages(); first += kPagesAtOnce) {
    for (int use = 0; use < kUses; ++use) {
      for (size_t page = first; page < first + kPagesAtOnce; ++page) {
        *static_cast<volatile char*>(pressure.at(page)) = 1;
      }
      SYS(madvise(pressure.at(first), kPagesAtOnce * kPage, MADV_DONTNEED));
    }
  }
  SYS(munmap(pressure.at(0), pressure.bytes()));
}

void push_out(const Pages& pages, std::source_location where) {
  constexpr int kMostRounds = 20;
  for (int round = 0; round < kMostRounds && pages.pages_out() < pages.count(); ++round) {
    const Pages pressure = spilled();
    SYS(munmap(pressure.at(0), pressure.bytes()));
    press_with_unmapped_pages();
  }
  expect_were_out(pages.pages_out(), pages.count() / 2, where);
}

Pages wholly_cold(void* base, size_t count, std::source_location where) {
  Pages pages(base, count);
  pages.write_all();
  push_out(pages, where);
  return pages;
}

std::jthread keep_paging(const Pages& pages, int rest_milliseconds) {
  return std::jthread([moving = pages, rest_milliseconds](const std::stop_token& token) mutable {
    // Far from where the kernel puts new stacks and arenas, which a move would destroy.
    constexpr uintptr_t kRemote = 0x3000'0000'0000;
    constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED;
    for (size_t move = 0, next = 0; !token.stop_requested(); ++move) {
      void* const there = reinterpret_cast<void*>(kRemote + move % 2 * moving.bytes());
      moving.now_at(SYS(mremap(moving.at(0), moving.bytes(), moving.bytes(), kFlags, there)),
                    moving.count());
      for (size_t read = 0; read < kPagesPerMiB; ++read) {
        moving.check(next++ % moving.count());
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(rest_milliseconds));
    }
  });
}

void repeat_for(std::chrono::milliseconds duration, const std::function<void()>& step) {
  for (const auto end = std::chrono::steady_clock::now() + duration;
       std::chrono::steady_clock::now() < end;) {
    step();
  }
}

void get_a_debugger() {
  const Pipe attached;
  const pid_t traced = gettid();
  in_child([&] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    SYS(ptrace(PTRACE_SEIZE, traced, 0, 0));
    attached.post();
    for (int status = 0; waitpid(traced, &status, 0) > 0 && WIFSTOPPED(status);) {
      ptrace(PTRACE_CONT, traced, 0, WSTOPSIG(status));
    }
  });
  attached.await();
}

void exec_hazard(const char* name) {
  execl("/proc/self/exe", "hazards", name, limit_mib, nullptr);
  fail(fmt::format("exec: {}", std::strerror(errno)));
}

}  // namespace programs

int main(int argc, char** argv) {
  using programs::hazards;
  if (argc == 1) {
    for (const auto& [name, body] : hazards()) {
      fmt::print("{}\n", name);
    }
    return 0;
  }
  EXPECT(argc == 3 && hazards().contains(argv[1]), "usage: hazards [NAME LIMIT_MIB]");
  programs::limit_mib = argv[2];
  hazards().at(argv[1])();
  return 0;
}
