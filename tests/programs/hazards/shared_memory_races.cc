// Anonymous shared memory is used through mappings that come and go.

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

// Pushes them all out and reads the last few back. `use` then has the pipe refer to those, as a
// device does during I/O, by way of a mapping that soon goes.
void expect_read_only_pages_stay_in_use(const std::function<void(const Pages&, const Pipe&)>& use) {
  const Pages pages = Pages::map(limit_pages() / 8, kAnonymousShared);
  std::memset(pages.at(0), 1, pages.bytes());
  constexpr int kMostRounds = 20;
  for (int round = 0; round < kMostRounds && pages.pages_out() < pages.count(); ++round) {
    press_on_memory();
    press_with_unmapped_pages();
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

HAZARD(cold_shared_pages_are_removed_by_a_child_at_once) {
  Pages pages = Pages::map(oversize_pages(), kAnonymousShared);

  spill(pages);
  join_child(in_child([&] {
    SYS(madvise(pages.at(0), pages.bytes(), MADV_REMOVE));
    _exit(0);
  }));
  pages.now_zeros();
  pages.check_all();
}

// The removal is made in the handler of a signal. A child reads the page as soon as the call has
// returned.
HAZARD(cold_shared_pages_are_removed_by_the_handler_of_a_signal) {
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
  ualarm(std::chrono::microseconds(50ms).count(), 0);
  (void)*static_cast<volatile char*>(pages.at(other));
  while (!removed) {
    std::this_thread::sleep_for(1ms);
  }
  join_child(child);
}

HAZARD(cold_shared_pages_are_there_for_a_mapping_that_grows_over_them_again) {
  Pages pages = Pages::map(oversize_pages(), kAnonymousShared);
  spill(pages);
  const size_t half = pages.bytes() / 2;
  join_child(in_child([&] {
    SYS(mremap(pages.at(0), pages.bytes(), half, 0));
    press_on_memory();
    pages.now_at(SYS(mremap(pages.at(0), half, pages.bytes(), MREMAP_MAYMOVE)), pages.count());
    pages.check_all();
  }));
}

}  // namespace
}  // namespace programs
