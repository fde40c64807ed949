// Anonymous shared memory is used in ways that the pager hears of late, or not at all.

#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kPagesInUse = 16;

// Evicts them all and reads them back, which leaves them write-protected. `use` then gets to have
// the pipe refer to the last few, as a device does during I/O, by way of a mapping that lacks the
// protection and is gone before the pager looks again.
void expect_read_only_pages_stay_in_use(const std::function<void(const Pages&, const Pipe&)>& use) {
  const Pages pages = Pages::map(limit_pages() / 8, kAnonymousShared);
  std::memset(pages.at(0), 1, pages.bytes());
  constexpr int kMostRounds = 20;
  for (int round = 0; round < kMostRounds && pages.pages_out() < pages.count(); ++round) {
    press_on_memory();
  }
  char* const last = pages.at(pages.count() - kPagesInUse);
  expect_were_out(absent_pages(last, kPagesInUse), kPagesInUse);
  for (size_t i = 0; i < kPagesInUse; ++i) {
    EXPECT(last[i * kPage] == 1, "a page has changed");
  }
  const Pipe pipe;
  use(pages, pipe);
  press_on_memory();
  EXPECT(absent_pages(last, kPagesInUse) == 0, "pages in use were taken away");
}

void write_and_splice_last_pages(char* end, const Pipe& pipe) {
  const iovec held{end - kPagesInUse * kPage, kPagesInUse * kPage};
  std::memset(held.iov_base, 2, held.iov_len);
  EXPECT(SYS(vmsplice(pipe.writing_end(), &held, 1, 0)) == kPagesInUse * kPage, "short vmsplice");
}

HAZARD(cold_shared_pages_stay_in_use_after_a_second_mapping_has_gone) {
  expect_read_only_pages_stay_in_use([](const Pages& pages, const Pipe& pipe) {
    void* const second = SYS(mremap(pages.at(0), 0, pages.bytes(), MREMAP_MAYMOVE));
    write_and_splice_last_pages(static_cast<char*>(second) + pages.bytes(), pipe);
    SYS(munmap(second, pages.bytes()));
  });
}

HAZARD(cold_shared_pages_stay_in_use_after_a_mapping_that_grew_has_gone) {
  expect_read_only_pages_stay_in_use([](const Pages& pages, const Pipe& pipe) {
    join_child(in_child([&] {
      const size_t shorter = pages.bytes() - kPagesInUse * kPage;
      SYS(mremap(pages.at(0), pages.bytes(), shorter, 0));
      SYS(mremap(pages.at(0), shorter, pages.bytes(), 0));
      write_and_splice_last_pages(pages.at(pages.count()), pipe);
      SYS(munmap(pages.at(0), pages.bytes()));
    }));
  });
}

// The child could extend its mapping over them and begin a direct read, and no event would tell.
HAZARD(cold_shared_pages_are_none_of_those_that_a_mapping_could_grow_over) {
  Pages pages = Pages::map(limit_pages() / 4, kAnonymousShared);
  const size_t half = pages.count() / 2;
  const Pipe shrunk;
  Pipe over;
  const pid_t child = in_child([&] {
    over.close_writing_end();
    SYS(munmap(pages.at(half), half * kPage));
    shrunk.post();
    over.await();
  });
  shrunk.await();
  pages.write_all();
  press_on_memory();
  expect_were_out(absent_pages(pages.at(0), half), 1);
  EXPECT(absent_pages(pages.at(half), half) == 0, "pages within its reach were taken away");
  over.post();
  join_child(child);
  pages.check_all();
}

// The kernel lifts no write protection while an event is unread, and gives no event while a fault
// is.
HAZARD(cold_shared_pages_that_were_only_read_take_writes_while_other_threads_discard) {
  constexpr size_t kWriters = 16;
  constexpr size_t kDiscarders = 16;
  constexpr size_t kMostDiscards = 50;
  const Pages scratch = spilled();
  Pages pages = spilled_shared();
  pages.check_all();
  pages.check_all();
  std::atomic<size_t> writing = kWriters;
  in_threads(kWriters + kDiscarders, [&](size_t thread) {
    if (thread < kWriters) {
      // Those that were read last are still in.
      for (size_t done = thread; done < limit_pages() / 2; done += kPagesPerMiB) {
        pages.write(pages.count() - 1 - done);
      }
      --writing;
    }
    for (size_t count = 0; thread >= kWriters && writing > 0 && count < kMostDiscards; ++count) {
      SYS(madvise(scratch.at(thread), kPage, MADV_DONTNEED));
    }
  });
  pages.check_all();
}

// Under slow_naming.cc, the pager reads the child's event before it can tell which process that is.
HAZARD(cold_shared_pages_are_removed_by_a_child_at_once) {
  Pages pages = Pages::map(oversize_pages(), kAnonymousShared);
  // A child that inherited cold private pages would be held back.
  (void)mlockall(MCL_CURRENT | MCL_ONFAULT);
  SYS(munlock(pages.at(0), pages.bytes()));
  spill(pages);
  join_child(in_child([&] {
    SYS(madvise(pages.at(0), pages.bytes(), MADV_REMOVE));
    _exit(0);
  }));
  pages.now_zeros();
  pages.check_all();
}

// The removal is made in the handler of a signal that has withdrawn a fault. Under slow_reading.cc,
// the pager has seen that fault, finds the removal in its place, and is slow to apply it. A child
// reads the page as soon as the call has returned.
HAZARD(cold_shared_pages_are_removed_in_place_of_a_fault) {
  using namespace std::chrono_literals;
  static auto& removed = *new (Pages::map(1, kAnonymousShared).at(0)) std::atomic<bool>;
  static Pages pages = spilled_shared();
  static size_t cold = 0;
  while (cold + 1 < pages.count() && !pages.is_out(cold)) {
    ++cold;
  }
  pages.now_holds(cold, kZeros);
  const Pipe ready;
  const pid_t child = in_child([&] {
    (void)mlockall(MCL_CURRENT | MCL_ONFAULT);  // Its other faults would only slow it down.
    std::this_thread::sleep_for(100ms);         // Until the pager has attached to it.
    ready.post();
    while (!removed) {
      std::this_thread::yield();
    }
    pages.check(cold);
  });
  ready.await();
  signal(SIGALRM, [](int) {
    SYS(madvise(pages.at(cold), kPage, MADV_REMOVE));
    removed = true;
  });
  size_t other = cold + 1;
  while (other + 1 < pages.count() && !pages.is_out(other)) {
    ++other;
  }
  if (const char* trigger = getenv("STALL_TRIGGER")) {
    close(SYS(creat(trigger, S_IRUSR)));
  }
  ualarm(std::chrono::microseconds(50ms).count(), 0);
  (void)*static_cast<volatile char*>(pages.at(other));
  while (!removed) {
    std::this_thread::sleep_for(1ms);
  }
  join_child(child);
}

// The pager puts pages of its own above the stack, and another process keeps reading there.
HAZARD(cold_shared_pages_leave_though_the_process_was_read_while_the_pager_attached) {
  constexpr uintptr_t kTop = 0x7fff'ffff'f000;
  constexpr size_t kPagesAboveStack = 6;
  const int memory = SYS(open("/proc/self/mem", O_RDONLY));
  Pipe over;
  const pid_t reader = in_child([&] {
    // The pager leaves a process alone that it cannot trace.
    SYS(ptrace(PTRACE_TRACEME, 0, 0, 0));
    over.close_writing_end();
    for (pollfd ended{over.reading_end(), POLLIN, 0}; poll(&ended, 1, 0) == 0;) {
      for (size_t page = 1; page <= kPagesAboveStack; ++page) {
        char byte = 0;
        (void)!pread(memory, &byte, 1, static_cast<off_t>(kTop - page * kPage));
      }
    }
  });
  press_on_memory();
  over.post();
  join_child(reader);
  spilled_shared().check_all();
}

}  // namespace
}  // namespace programs
