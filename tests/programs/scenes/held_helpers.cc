// A debugger holds only the helper, and the other threads go on. See test_held_helpers.py.

#include <fcntl.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kLanePages = 2 * kPagesPerMiB;

pid_t take_helper_of_parent() {
  SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
  for (const auto& thread :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", getppid()))) {
    if (std::string name;
        std::ifstream(thread.path() / "comm") >> name && name == "spillway-helper") {
      const pid_t helper = std::stoi(thread.path().filename());
      while (ptrace(PTRACE_SEIZE, helper, 0, 0) < 0) {  // The pager may have it just now.
        usleep(1000);
      }
      SYS(ptrace(PTRACE_INTERRUPT, helper, 0, 0));
      SYS(waitpid(helper, nullptr, __WALL));
      return helper;
    }
  }
  fail("there is no helper");
}

// Lets the helper run until it begins to check a batch. Returns the staging area.
uintptr_t run_to_reference_check(pid_t helper) {
  for (user_regs_struct call{}; true;) {
    SYS(ptrace(PTRACE_SYSCALL, helper, 0, 0));
    SYS(waitpid(helper, nullptr, __WALL));
    SYS(ptrace(PTRACE_GETREGS, helper, 0, &call));
    if (call.orig_rax == SYS_madvise && call.rdx == MADV_FREE) {
      return call.rdi;
    }
  }
}

struct LeavingPage {
  size_t index;
  uintptr_t staged_at;
};

int open_memory_of_parent() {
  return SYS(open(fmt::format("/proc/{}/mem", getppid()).c_str(), O_RDWR));
}

// Lets the helper run until one of every `stride` pages is in the staging area. It takes none from
// a region that other mappings could share.
LeavingPage await_a_leaving_page(pid_t helper, const Pages& pages, size_t stride) {
  const int memory = open_memory_of_parent();
  while (true) {
    const uintptr_t lane = run_to_reference_check(helper);
    std::array<Tag, kLanePages> seen{};
    for (size_t place = 0; place < kLanePages; ++place) {
      (void)!pread(memory, &seen[place], sizeof(Tag), lane + place * kPage);
    }
    for (size_t index = kLanePages; index < pages.count() - kLanePages; index += stride) {
      const size_t place = reinterpret_cast<uintptr_t>(pages.at(index)) / kPage % kLanePages;
      if (seen[place] == pages.tag(index)) {
        sleep(1);  // The pager has its copy by then.
        return {index, lane + place * kPage};
      }
    }
  }
}

// Stands in for a read from NFS: it writes to a page that is in the staging area, and returns
// which.
size_t overwrite_a_leaving_page(pid_t helper, const Pages& pages, Tag tag) {
  alignas(kPage) static char page[kPage];
  const LeavingPage leaving = await_a_leaving_page(helper, pages, 1);
  write_page(page, tag);
  SYS(pwrite(open_memory_of_parent(), page, kPage, leaving.staged_at));
  return leaving.index;
}

// It comes from a process of its own, whose end leaves room.
pid_t press_when_told(const Pipe& told) {
  return in_child([&] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    told.await();
    for (Pages more = Pages::map(oversize_pages()); true;) {
      more.write_all();
    }
  });
}

using Part = std::function<void(Pages&, size_t index)>;

// Each side plays its part while a page that has been written to waits for the helper.
void strand_a_page(const Part& of_debugger, const Part& of_program) {
  const Pipe traced;
  const pid_t pressure = press_when_told(traced);
  Pages pages = spilled();
  const Tag tag = fresh_tag();
  const Pipe written;
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTFORK));
  const pid_t debugger = in_child([&] {
    const pid_t helper = take_helper_of_parent();
    traced.post();
    const size_t index = overwrite_a_leaving_page(helper, pages, tag);
    SYS(kill(pressure, SIGKILL));
    written.send(&index, sizeof index);
    pages.now_holds(index, tag);
    of_debugger(pages, index);
    ptrace(PTRACE_DETACH, helper, 0, 0);  // It may have been made to already.
  });
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DOFORK));
  size_t index = 0;
  written.receive(&index, sizeof index);
  SYS(waitpid(pressure, nullptr, 0));
  pages.now_holds(index, tag);
  of_program(pages, index);
  join_child(debugger);
  pages.check_all();
}

HAZARD(page_is_written_forked_and_moved_while_it_waits_for_the_helper) {
  const Pipe moved;
  const auto wait = [&](Pages&, size_t) {
    moved.await();
    usleep(300'000);
  };
  strand_a_page(wait, [&](Pages& pages, size_t index) {
    join_child(in_child([&] { pages.check(index); }));
    void* const place = Pages::map(pages.count()).at(0);
    pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(),
                            MREMAP_MAYMOVE | MREMAP_FIXED, place)),
                 pages.count());
    moved.post();
    pages.check(index);
  });
}

Tag read_tag(pid_t process, char* page) {
  Tag seen = 0;
  const iovec into{&seen, sizeof seen};
  const iovec from{page, sizeof seen};
  SYS(process_vm_readv(process, &into, 1, &from, 1, 0));
  return seen;
}

HAZARD(debugger_waits_for_a_call_whose_page_waits_for_the_helper) {
  const Pipe ended;
  strand_a_page([&](Pages&, size_t) { ended.await(); },
                [&](Pages& pages, size_t index) {
                  EXPECT(read_tag(getpid(), pages.at(index)) == pages.tag(index),
                         "the call has read old bytes");
                  ended.post();
                });
}

HAZARD(debugger_reads_a_page_that_waits_for_the_helper) {
  const auto read = [](Pages& pages, size_t index) {
    EXPECT(read_tag(getppid(), pages.at(index)) == pages.tag(index), "it has read old bytes");
  };
  strand_a_page(read, [](Pages&, size_t) {});
}

// The debugger has a tracer of its own, so the pager cannot make it do anything.
HAZARD(spliced_page_is_written_while_a_stuck_debugger_has_the_helper) {
  constexpr size_t kStride = 128;
  const Pipe traced;
  const pid_t pressure = press_when_told(traced);
  Pages pages = Pages::map(oversize_pages());
  const Pipe holder;
  SYS(fcntl(holder.writing_end(), F_SETPIPE_SZ, kPagesPerMiB * kPage));
  // While it is too small to be given the filter.
  for (size_t index = 0; index < pages.count(); index += kStride) {
    pages.write(index);
    const iovec page{pages.at(index), kPage};
    SYS(vmsplice(holder.writing_end(), &page, 1, 0));
  }
  spill(pages);
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTFORK));
  const Pipe stranded;
  const pid_t debugger = in_child([&] {
    get_a_debugger();
    const pid_t helper = take_helper_of_parent();
    traced.post();
    const size_t index = await_a_leaving_page(helper, pages, kStride).index;
    SYS(kill(pressure, SIGKILL));
    stranded.send(&index, sizeof index);
    sleep(5);
    SYS(ptrace(PTRACE_DETACH, helper, 0, 0));
  });
  size_t index = 0;
  stranded.receive(&index, sizeof index);
  SYS(waitpid(pressure, nullptr, 0));
  pages.write(index);
  join_child(debugger);
  alignas(kPage) std::array<char, kPage> seen{};
  for (size_t next = 0; next <= index; next += kStride) {
    holder.receive(seen.data(), kPage);
  }
  EXPECT(!mismatch(seen.data(), pages.tag(index)), "the pipe has missed a write to page {}", index);
}

// The pager's stops do not end that call, so it takes the reserve too.
HAZARD(debugger_needs_cold_pages_once_a_call_has_filled_the_limit) {
  const Pages pages = spilled();
  const Pipe stopped;
  const pid_t debugger = in_child([&] {
    const pid_t helper = take_helper_of_parent();
    stopped.post();
    sleep(1);
    for (size_t page = 0; page < pages.count(); page += 4) {
      pages.check(page);
    }
    ptrace(PTRACE_DETACH, helper, 0, 0);  // It may have been made to already.
  });
  stopped.await();
  Pages::map(limit_pages() / 2, kPrivate | MAP_POPULATE);
  join_child(debugger);
  pages.check_all();
}

// The second call comes when the reserve has been lent to the debugger.
HAZARD(calls_fill_the_limit_twice_while_a_debugger_has_the_helper) {
  const Pipe paged;
  const Pipe stopped;
  const pid_t debugger = in_child([&] {
    SYS(mlockall(MCL_CURRENT));
    paged.await();
    const pid_t helper = take_helper_of_parent();
    stopped.post();
    sleep(3);
    ptrace(PTRACE_DETACH, helper, 0, 0);  // It may have been made to already.
  });
  const Pages pages = spilled();
  paged.post();
  stopped.await();
  Pages::map(limit_pages() / 4, kPrivate | MAP_POPULATE);
  sleep(1);
  Pages::map(limit_pages(), kPrivate | MAP_POPULATE);
  join_child(debugger);
  pages.check_all();
}

HAZARD(one_call_of_a_debugger_that_has_the_helper_needs_more_than_the_limit) {
  const Pipe paged;
  const pid_t debugger = in_child([&] {
    paged.await();
    const pid_t helper = take_helper_of_parent();
    Pages::map(2 * limit_pages(), kPrivate | MAP_POPULATE);
    ptrace(PTRACE_DETACH, helper, 0, 0);
  });
  const Pages pages = spilled();
  paged.post();
  join_child(debugger);
  pages.check_all();
}

}  // namespace
}  // namespace programs
