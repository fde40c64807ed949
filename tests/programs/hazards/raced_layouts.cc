// Changes of layout that race with paging, or with each other.

#include <fcntl.h>
#include <linux/sched.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

using namespace std::chrono_literals;

constexpr int kMoveTo = MREMAP_MAYMOVE | MREMAP_FIXED;

// Keeps pages coming and going, by faults inside system calls while signals arrive.
class Background {
 public:
  Background() {
    constexpr size_t kReaders = 3;
    signal(SIGPROF, [](int) {});
    for (size_t i = 0; i < kReaders; ++i) {
      readers_.emplace_back([this](const std::stop_token& token) {
        const Pipe pipe;
        for (std::minstd_rand random(fresh_tag()); !token.stop_requested();) {
          const size_t page = random() % table_.count();
          Tag tag = kZeros;
          pipe.send(table_.at(page), sizeof tag);
          pipe.receive(&tag, sizeof tag);
          EXPECT(tag == table_.tag(page), "page {} of the table is wrong", page);
        }
      });
    }
    profiler_ = std::jthread([this](const std::stop_token& token) {
      for (; !token.stop_requested(); std::this_thread::sleep_for(1ms)) {
        for (std::jthread& reader : readers_) {
          pthread_kill(reader.native_handle(), SIGPROF);
        }
      }
    });
  }

 private:
  const Pages table_ = spilled();
  std::vector<std::jthread> readers_;
  std::jthread profiler_;
};

// As free() and calloc() do it.
HAZARD(threads_map_over_cold_pages) {
  constexpr size_t kThreads = 6;
  constexpr size_t kMostPages = 8;
  Pages pages = spilled();
  const Background background;
  const size_t share = pages.count() / kThreads;
  in_threads(kThreads, [&](size_t thread) {
    std::minstd_rand random(fresh_tag());
    repeat_for(3s, [&] {
      const size_t first = thread * share + random() % (share - kMostPages);
      const size_t count = 1 + random() % kMostPages;
      SYS(mmap(pages.at(first), count * kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0));
      for (size_t page = first; page < first + count; ++page) {
        pages.now_holds(page, kZeros);
        pages.check(page);
        pages.write(page);
      }
    });
  });
  pages.check_all();
}

HAZARD(threads_move_cold_pages_beside_an_unusual_discard) {
  constexpr size_t kMovers = 4;
  constexpr size_t kBlockPages = 2 * kPagesPerMiB;
  const Pages all = wholly_cold(Pages::map(kMovers * kBlockPages).at(0), kMovers * kBlockPages);
  const Pages scratch = spilled_shared();
  in_threads(kMovers + 1, [&](size_t thread) {
    if (thread == kMovers) {
      repeat_for(1s, [&] { SYS(madvise(scratch.at(0), kPage, MADV_REMOVE)); });
      return;
    }
    char* const home = all.at(thread * kBlockPages);
    char* const away = Pages::map(kBlockPages).at(0);
    repeat_for(1s, [&] {
      SYS(mremap(home, kBlockPages * kPage, kBlockPages * kPage, kMoveTo | MREMAP_DONTUNMAP, away));
      SYS(mremap(away, kBlockPages * kPage, kBlockPages * kPage, kMoveTo | MREMAP_DONTUNMAP, home));
    });
  });
  all.check_all();
}

// The whole mapping is always on its way out.
HAZARD(change_pages_as_they_leave) {
  Pages pages = spilled();
  char* const away = Pages::map(pages.count()).at(0);
  std::minstd_rand random(fresh_tag());
  std::atomic<size_t> next = 0;
  const std::jthread pressure([ballast = spilled()](const std::stop_token& token) {
    for (size_t page = 0; !token.stop_requested(); page = (page + 1) % ballast.count()) {
      ballast.check(page);
    }
  });
  const auto check_some = [&] {
    for (size_t page = random() % 16; page < pages.count(); page += 16) {
      pages.check(page);
    }
  };
  repeat_for(4s, [&] {
    for (size_t i = 0; i < 2 * kPagesPerMiB; ++i) {
      pages.write(next++ % pages.count());
    }
    if (const auto kind = random() % 16; kind == 0) {
      join_child(in_child(check_some));
    } else if (kind == 1) {
      SYS(madvise(pages.at(0), pages.bytes(), MADV_WIPEONFORK));
      join_child(in_child([&] {
        pages.now_zeros();
        check_some();
      }));
      SYS(madvise(pages.at(0), pages.bytes(), MADV_KEEPONFORK));
    } else if (kind < 9) {
      SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), kMoveTo | MREMAP_DONTUNMAP, away));
      SYS(mremap(away, pages.bytes(), pages.bytes(), kMoveTo | MREMAP_DONTUNMAP, pages.at(0)));
    } else if (kind == 9) {
      const size_t kept = pages.count() - 1 - random() % (pages.count() / 4);
      SYS(mremap(pages.at(0), pages.bytes(), kept * kPage, 0));
      SYS(mremap(pages.at(0), kept * kPage, pages.bytes(), 0));
      for (size_t page = kept; page < pages.count(); ++page) {
        pages.now_holds(page, kZeros);
      }
    }
  });
  pages.check_all();
}

HAZARD(many_moves_under_a_debugger) {
  constexpr size_t kPages = 8 * kPagesPerMiB;
  constexpr int kRounds = 1000;
  Pages pages = wholly_cold(Pages::map(kPages).at(0), kPages);
  char* const away = Pages::map(kPages).at(0);
  SYS(madvise(pages.at(1), kPage, MADV_FREE));
  get_a_debugger();
  for (int round = 0; round < kRounds; ++round) {
    SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), kMoveTo | MREMAP_DONTUNMAP, away));
    SYS(mremap(away, pages.bytes(), pages.bytes(), kMoveTo | MREMAP_DONTUNMAP, pages.at(0)));
  }
  pages.write(1);
  pages.check_all();
}

// Linux 6.10 and later.
HAZARD(fail_to_unmap_beside_a_seal) {
  constexpr long kSeal = 462;
  constexpr size_t kPages = 8 * kPagesPerMiB;
  const Pages pages = wholly_cold(Pages::map(kPages + 1).at(0), kPages);
  SYS(syscall(kSeal, pages.at(kPages), kPage, 0));
  EXPECT(munmap(pages.at(0), pages.bytes() + kPage) < 0, "the call was meant to fail");
  pages.check_all();
}

HAZARD(fork_that_must_fail) {
  const Pages pages = spilled();
  std::thread([] {
    std::this_thread::sleep_for(30s);
    syscall(SYS_exit_group, kFailedStatus);  // fork() has the locks of malloc().
  }).detach();
  SYS(unshare(CLONE_NEWPID));
  join_child(in_child([] {}));
  EXPECT(fork() < 0 && errno == ENOMEM, "a namespace whose first process has ended took another");
  pages.check_all();
}

HAZARD(fork_through_the_32_bit_interface) {
  const auto fork_so = [] {
    long result = 2;
    asm volatile("int $0x80" : "+a"(result) : : "memory");
    return static_cast<pid_t>(result);
  };
  // A kernel may be built without it.
  const pid_t trial = in_child([&] { wait4(fork_so(), nullptr, 0, nullptr); });
  int status = 0;
  SYS(waitpid(trial, &status, 0));
  const Pages pages = spilled();
  const pid_t child = status == 0 ? fork_so() : static_cast<pid_t>(SYS(syscall(SYS_fork)));
  if (child == 0) {
    pages.check_all();
    _exit(0);
  }
  join_child(child);
}

// The kernel takes these hints only with five levels of page tables.
HAZARD(cold_pages_at_the_highest_addresses) {
  const auto map_at = [](int bit) {
    return SYS(mmap(reinterpret_cast<void*>(uintptr_t{1} << bit), oversize_pages() * kPage,
                    kReadWrite, kPrivate, -1, 0));
  };
  Pages pages(map_at(52), oversize_pages());
  spill(pages);
  pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), kMoveTo, map_at(55))),
               pages.count());
  join_child(in_child([&] { pages.check_all(); }));
}

HAZARD(fork_into_a_new_cgroup_namespace) {
  const Pages pages = spilled();
  const Pipe forked;
  const auto child =
      static_cast<pid_t>(SYS(syscall(SYS_clone, CLONE_NEWCGROUP | SIGCHLD, 0, 0, 0)));
  if (child == 0) {
    forked.await();
    pages.check_all();
    std::ifstream cgroups("/proc/self/cgroup");
    for (std::string line; std::getline(cgroups, line);) {
      EXPECT(line.ends_with(":/"), "it is not at the root of its namespace: {}", line);
    }
    _exit(0);
  }
  forked.post();
  join_child(child);
}

// The pages that the call fills must be able to leave once they are unlocked.
HAZARD(locked_pages_are_moved_over_others_and_extended) {
  constexpr size_t kPages = 2 * kPagesPerMiB;
  const Pages all = spilled();
  alarm(100);
  const size_t places = all.count() / kPages;
  for (size_t round = 0; round < 3 * places; ++round) {
    const size_t first = round % places * kPages;
    Pages block = Pages::map(1);
    block.write(0);
    SYS(mlock(block.at(0), kPage));
    block.now_at(SYS(mremap(block.at(0), kPage, kPages * kPage, kMoveTo, all.at(first))), kPages);
    SYS(munlock(block.at(0), block.bytes()));
    block.check_all();
    block.write_all();
  }
}

HAZARD(faults_are_served_while_sharers_never_stop_discarding) {
  constexpr size_t kSharers = 4;
  static std::atomic<bool> done = false;
  const Pages stacks = Pages::map(kSharers * 16);
  const Pages pages = spilled();
  const auto churn = [](void* page) {
    while (!done) {
      madvise(page, kPage, MADV_DONTNEED);
    }
    return 0;
  };
  std::vector<pid_t> sharers(kSharers);
  for (size_t i = 0; i < kSharers; ++i) {
    sharers[i] = SYS(clone(churn, stacks.at(16 * (i + 1)), kShareMemory | SIGCHLD, pages.at(i)));
  }
  for (size_t page = kSharers; page < pages.count() / 8; ++page) {
    pages.check(page);
  }
  done = true;
  for (const pid_t sharer : sharers) {
    join_child(sharer);
  }
}

}  // namespace
}  // namespace programs
