// Anonymous shared memory is paged, and stays one memory for every process that maps it.

#include <fcntl.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr int kCollapse = 25;  // Advice that Debian 12's headers predate.
constexpr size_t kSharedRegionPages = 2 * kPagesPerMiB;

void* map_shared(size_t pages) {
  return SYS(mmap(nullptr, pages * kPage, kReadWrite, kAnonymousShared, -1, 0));
}

// For pages that another process has written.
void learn_tags(Pages& pages, const Pipe& tags) {
  for (size_t i = 0; i < pages.count(); ++i) {
    Tag tag = kZeros;
    tags.receive(&tag, sizeof tag);
    pages.now_holds(i, tag);
  }
}

void send_tags(const Pages& pages, const Pipe& tags) {
  for (size_t i = 0; i < pages.count(); ++i) {
    const Tag tag = pages.tag(i);
    tags.send(&tag, sizeof tag);
  }
}

pthread_mutex_t* robust_mutex_at(void* place) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  auto* const mutex = static_cast<pthread_mutex_t*>(place);
  pthread_mutex_init(mutex, &kind);
  return mutex;
}

HAZARD(cold_shared_pages_outlive_the_child_that_wrote_them) {
  Pages pages = spilled_shared();
  Pipe tags;
  const pid_t child = in_child([&] {
    pages.check_all();
    spill(pages);
    send_tags(pages, tags);
  });
  tags.close_writing_end();
  learn_tags(pages, tags);
  join_child(child);
  pages.check_all();
}

HAZARD(cold_shared_pages_outlive_the_process_that_mapped_them) {
  Pipe done;
  join_child(in_child([&] {
    const Pages pages = spilled_shared();
    Pipe parent_lives;
    in_child([&] {
      parent_lives.close_writing_end();
      char nothing = 0;
      SYS(read(parent_lives.reading_end(), &nothing, 1));
      pages.check_all();
      pages.check_all();
      done.post();
    });
  }));
  done.close_writing_end();
  done.await();
}

// The children are forked before any page exists, so their page tables have none of them.
HAZARD(cold_shared_pages_are_seen_by_children_that_slept) {
  Pages pages(map_shared(oversize_pages()), oversize_pages());
  std::array<Pipe, 3> tags;
  std::vector<pid_t> children;
  for (const Pipe& pipe : tags) {
    children.push_back(in_child([&] {
      learn_tags(pages, pipe);
      pages.check_all();
    }));
  }
  spill(pages);
  for (const Pipe& pipe : tags) {
    send_tags(pages, pipe);
  }
  for (const pid_t child : children) {
    join_child(child);
  }
}

// Each generation of children is forked while the others write and pages leave.
HAZARD(cold_shared_pages_lose_no_write_of_processes_that_come_and_go) {
  constexpr size_t kWriters = 3;
  constexpr size_t kGenerations = 12;
  constexpr size_t kHotPages = 64;
  const Pages pages(map_shared(oversize_pages()), oversize_pages());
  const auto counter = [&](size_t page) {
    return std::atomic_ref(*reinterpret_cast<uint64_t*>(pages.at(page)));
  };
  std::atomic<size_t> most_out = 0;
  in_threads(kWriters, [&](size_t writer) {
    for (size_t generation = 0; generation < kGenerations; ++generation) {
      join_child(in_child([&] {
        const size_t first = (writer + generation) % 4 * pages.count() / 4;
        for (size_t page = first; page < first + pages.count() / 4; ++page) {
          ++counter(page);
          ++counter(page % kHotPages * (pages.count() / kHotPages));
        }
      }));
      most_out = std::max(most_out.load(), pages.pages_out());
    }
  });
  expect_overflow_out(most_out);
  const uint64_t sweeps = kWriters * kGenerations / 4;
  for (size_t page = 0; page < pages.count(); ++page) {
    const size_t stride = pages.count() / kHotPages;
    const uint64_t expected = sweeps * (page % stride == 0 ? 1 + stride : 1);
    EXPECT(counter(page) == expected, "page {} counts {}, not {}", page, counter(page).load(),
           expected);
  }
}

HAZARD(cold_shared_pages_move_shrink_grow_and_get_a_second_address) {
  Pages pages = spilled_shared();
  const size_t bytes = pages.bytes();
  char* const target = Pages::map(pages.count() + 1).at(1);  // Regions no longer line up.
  pages.now_at(SYS(mremap(pages.at(0), bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, target)),
               pages.count());
  pages.check_all();
  SYS(mremap(pages.at(0), bytes, kPage, 0));
  SYS(mremap(pages.at(0), kPage, bytes, 0));
  pages.check_all();
  Pages twin = pages;
  twin.now_at(SYS(mremap(pages.at(0), 0, bytes, MREMAP_MAYMOVE)), pages.count());
  twin.check_all();
  spill(twin);
  SYS(munmap(twin.at(0), bytes));
  twin.now_at(pages.at(0), pages.count());
  SYS(mprotect(pages.at(pages.count() / 3), bytes / 3, PROT_READ));
  twin.check_all();
}

HAZARD(cold_shared_pages_survive_a_discard_but_not_a_removal) {
  constexpr size_t kRun = 192;
  Pages pages = spilled_shared();
  const std::jthread busy([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::this_thread::yield();
    }
  });
  const auto each_run = [&](const auto& act) {
    for (size_t first = 0; first + kRun <= pages.count(); first += kRun) {
      act(first, first / kRun % 2 == 0);
    }
  };
  const auto advise = [&](size_t first, bool remove) {
    SYS(madvise(pages.at(first), kRun * kPage, remove ? MADV_REMOVE : MADV_DONTNEED));
  };
  for (const bool by_child : {false, true}) {
    if (by_child) {
      join_child(in_child([&] { each_run(advise); }));
    } else {
      each_run(advise);
    }
    each_run([&](size_t first, bool remove) {
      for (size_t i = 0; remove && i < kRun; ++i) {
        pages.now_holds(first + i, kZeros);
      }
    });
    pages.check_all();
    spill(pages);
  }
}

HAZARD(cold_shared_pages_survive_discards_among_those_of_other_threads) {
  constexpr size_t kDiscards = 300;
  const Pages scratch = spilled();
  const Pages pages = spilled_shared();
  const auto discard = [&] { SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTNEED)); };
  discard();
  std::atomic<bool> over = false;
  in_threads(4, [&](size_t thread) {
    if (thread == 0) {
      for (size_t count = 0; count < kDiscards; ++count) {
        discard();
      }
      over = true;
    }
    while (!over) {
      SYS(madvise(scratch.at(thread), kPage, MADV_DONTNEED));
    }
  });
  pages.check_all();
}

// Older kernels do not take this advice through a pidfd.
HAZARD(cold_shared_pages_never_come_back_after_a_removal_by_pidfd) {
  Pages pages = spilled_shared();
  const iovec all{pages.at(0), pages.bytes()};
  const long self = SYS(syscall(SYS_pidfd_open, getpid(), 0));
  if (syscall(SYS_process_madvise, self, &all, 1, MADV_REMOVE, 0) > 0) {
    pages.now_zeros();
  }
  pages.check_all();
}

HAZARD(cold_shared_pages_are_mapped_anew_by_remap_file_pages) {
  const Pages pages = spilled_shared();
  SYS(remap_file_pages(pages.at(0), pages.bytes(), 0, 0, 0));
  pages.check_all();
}

// The kernel stores the id, as the child starts, in a page that is out.
HAZARD(cold_shared_pages_take_the_id_of_a_new_child) {
  Pages pages(map_shared(oversize_pages()), oversize_pages());
  const Pages own = spilled();
  spill(pages);
  size_t index = 0;
  while (index + 1 < pages.count() && !pages.is_out(index)) {
    ++index;
  }
  const auto child = static_cast<pid_t>(
      SYS(syscall(SYS_clone, CLONE_CHILD_SETTID | SIGCHLD, nullptr, nullptr, pages.at(index))));
  if (child == 0) {
    _exit(0);
  }
  join_child(child);
  EXPECT(std::memcmp(pages.at(index), &child, sizeof child) == 0, "the child's id is missing");
  const Tag tag = pages.tag(index);
  std::memcpy(pages.at(index), &tag, sizeof child);
  pages.check_all();
  own.check_all();
}

HAZARD(cold_shared_pages_take_direct_reads) {
  constexpr size_t kProcesses = 3;
  constexpr size_t kRun = kPagesPerMiB;
  Pages pages = spilled_shared();
  const size_t half = pages.count() / 2;
  in_threads(kProcesses, [&](size_t process) {
    const auto each_copy = [&](const auto& copy) {
      for (size_t first = process * kRun; first + kRun <= half; first += kProcesses * kRun) {
        first / kRun % 2 == 0 ? copy(first, first + half) : copy(first + half, first);
      }
    };
    join_child(in_child([&] {
      const int file = scratch_file(O_DIRECT);
      each_copy([&](size_t to, size_t from) {
        EXPECT(SYS(pwrite(file, pages.at(from), kRun * kPage, 0)) == kRun * kPage, "short write");
        EXPECT(SYS(pread(file, pages.at(to), kRun * kPage, 0)) == kRun * kPage, "short read");
      });
    }));
    each_copy([&](size_t to, size_t from) {
      for (size_t i = 0; i < kRun; ++i) {
        pages.now_holds(to + i, pages.tag(from + i));
      }
    });
  });
  pages.check_all();
}

// A pipe refers to pages as a device does during I/O. If they were taken away, it would not see the
// later writes. Every region has such a page, and a locked one.
HAZARD(cold_shared_pages_stay_while_locked_or_in_the_kernels_use) {
  Pages pages(map_shared(oversize_pages()), oversize_pages());
  const std::vector<Pipe> pipes(pages.count() / kSharedRegionPages);
  for (size_t region = 0; region < pipes.size(); ++region) {
    const size_t first = region * kSharedRegionPages;
    pages.write(first);
    const iovec held{pages.at(first), kPage};
    SYS(vmsplice(pipes[region].writing_end(), &held, 1, 0));
    SYS(mlock(pages.at(first + 1), kPage));
  }
  spill(pages);
  pages.check_all();
  for (size_t region = 0; region < pipes.size(); ++region) {
    EXPECT(absent_pages(pages.at(region * kSharedRegionPages), 2) == 0, "a page in use was taken");
  }
  spill(pages);
  Pages received = Pages::map(1);
  for (size_t region = 0; region < pipes.size(); ++region) {
    pipes[region].receive(received.at(0), kPage);
    received.now_holds(0, pages.tag(region * kSharedRegionPages));
    received.check(0);
  }
}

// Every region has a mutex that is held and a futex that is waited for, each by a thread of a
// child.
HAZARD(cold_shared_pages_carry_futexes_and_robust_mutexes) {
  Pages pages = spilled_shared();
  const size_t regions = pages.count() / kSharedRegionPages;
  const auto mutex_page = [](size_t region) { return region * kSharedRegionPages + 1; };
  const auto futex_page = [](size_t region) { return region * kSharedRegionPages + 100; };
  std::vector<pthread_mutex_t*> mutexes;
  for (size_t region = 0; region < regions; ++region) {
    mutexes.push_back(robust_mutex_at(pages.at(mutex_page(region))));
    std::memset(pages.at(futex_page(region)), 0, kPage);
  }
  const Pipe locked;
  const pid_t owner = in_child([&] {
    in_threads(regions, [&](size_t region) {
      pthread_mutex_lock(mutexes[region]);
      locked.post();
      for (char* const word = pages.at(futex_page(region)); std::atomic_ref(*word) == 0;) {
        const long woken = syscall(SYS_futex, word, FUTEX_WAIT, 0, nullptr);
        EXPECT(woken == 0 || errno == EAGAIN || errno == EINTR, "futex: {}", std::strerror(errno));
      }
    });
  });
  for (size_t region = 0; region < regions; ++region) {
    locked.await();
  }
  push_out(pages);
  size_t futexes_out = 0;
  for (size_t region = 0; region < regions; ++region) {
    futexes_out += pages.is_out(futex_page(region)) ? 1 : 0;
    std::atomic_ref<char>(*pages.at(futex_page(region))).store(1);
    SYS(syscall(SYS_futex, pages.at(futex_page(region)), FUTEX_WAKE, 1));
  }
  join_child(owner);
  expect_were_out(futexes_out, 1);
  for (pthread_mutex_t* mutex : mutexes) {
    EXPECT(pthread_mutex_trylock(mutex) == EOWNERDEAD, "a mutex's owner died unnoticed");
  }
}

// The first of the huge pages has a mutex that is held.
HAZARD(cold_shared_pages_were_huge_pages) {
  constexpr size_t kHugeBytes = kSharedRegionPages * kPage;
  constexpr size_t kHugePages = 2;
  const Pages room = Pages::map(oversize_pages() + kHugeBytes / kPage);
  char* const start = room.at(0) + -reinterpret_cast<uintptr_t>(room.at(0)) % kHugeBytes;
  SYS(mmap(start, oversize_pages() * kPage, kReadWrite, kAnonymousShared | MAP_FIXED, -1, 0));
  pthread_mutex_t* const mutex = robust_mutex_at(start);
  pthread_mutex_lock(mutex);
  Pages pages(start + kPage, oversize_pages() - 1);
  const size_t huge = kHugePages * kHugeBytes / kPage - 1;
  for (size_t i = 0; i < pages.count(); ++i) {
    pages.write(i);
    if (i + 1 == huge) {
      (void)madvise(start, kHugePages * kHugeBytes, kCollapse);  // Not every kernel can.
    }
  }
  expect_overflow_out(pages.pages_out());
  press_on_memory();
  (void)madvise(start, pages.bytes(), kCollapse);  // It must not fill the holes.
  pages.check_all();
}

// Pages that have only been read since they came back can leave without being written again.
HAZARD(cold_shared_pages_that_were_only_read_take_writes_through_any_mapping) {
  constexpr size_t kHeld = 16;
  Pages pages = spilled_shared();
  pages.check_all();
  pages.check_all();
  for (size_t i = 0; i < pages.count(); i += kPagesPerMiB / 2) {
    pages.write(i);
  }
  pages.check_all();
  pages.check_all();
  char* const first = pages.at(0);
  pages.now_at(SYS(mremap(first, 0, pages.bytes(), MREMAP_MAYMOVE)), pages.count());
  const size_t last = pages.count() - kHeld;
  for (size_t i = last; i < pages.count(); ++i) {
    pages.write(i);
  }
  const Pipe pipe;
  const iovec held{pages.at(last), kHeld * kPage};
  EXPECT(SYS(vmsplice(pipe.writing_end(), &held, 1, 0)) == kHeld * kPage, "short vmsplice");
  press_on_memory();
  EXPECT(absent_pages(pages.at(last), kHeld) == 0, "pages in use were taken away");
  pages.now_at(first, pages.count());
  pages.check_all();
}

// Each process has its own pages, mixed with the others' in every region.
HAZARD(cold_shared_pages_match_a_model_in_several_processes) {
  constexpr size_t kProcesses = 4;
  constexpr size_t kRun = 8;
  constexpr size_t kSteps = 600;
  Pages pages = spilled_shared();
  const size_t runs_of_each = pages.count() / kRun / kProcesses;
  const auto walk = [&](size_t process) {
    std::minstd_rand random(fresh_tag());
    const int file = scratch_file(O_DIRECT);
    const auto any_run = [&] { return (random() % runs_of_each * kProcesses + process) * kRun; };
    for (size_t step = 0; step < kSteps; ++step) {
      const size_t first = any_run();
      const auto each = [&](const auto& act) {
        for (size_t page = first; page < first + kRun; ++page) {
          act(page);
        }
      };
      const auto check = [&] { each([&](size_t page) { pages.check(page); }); };
      switch (const size_t from = any_run(); random() % 16) {
        case 0:
          SYS(madvise(pages.at(first), kRun * kPage, MADV_REMOVE));
          each([&](size_t page) { pages.now_holds(page, kZeros); });
          break;
        case 1:
          SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTNEED));
          break;
        case 2:
          join_child(in_child(check));
          break;
        case 3:
          pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(),
                                  MREMAP_MAYMOVE | MREMAP_FIXED, Pages::map(pages.count()).at(0))),
                       pages.count());
          break;
        case 4:
          SYS(pwrite(file, pages.at(from), kRun * kPage, 0));
          SYS(pread(file, pages.at(first), kRun * kPage, 0));
          each([&](size_t page) { pages.now_holds(page, pages.tag(from + page - first)); });
          break;
        case 5:
        case 6:
        case 7:
          each([&](size_t page) { pages.write(page); });
          break;
        default:
          check();
      }
    }
    for (size_t page = 0; page < runs_of_each * kProcesses * kRun; ++page) {
      if (page / kRun % kProcesses == process) {
        pages.check(page);
      }
    }
  };
  in_threads(kProcesses, [&](size_t process) { join_child(in_child([&] { walk(process); })); });
}

}  // namespace
}  // namespace programs
