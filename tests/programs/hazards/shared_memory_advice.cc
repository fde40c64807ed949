// MADV_REMOVE empties shared pages, and MADV_DONTNEED leaves them as they are.

#include <fcntl.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <random>
#include <thread>

#include "hazards/hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

constexpr size_t kAdvisedRun = 96;

// `advise` is given each run in turn, with each advice in turn, and says whether the kernel took
// it.
void expect_advice_is_followed(Pages pages, const std::function<bool(char*, size_t, int)>& advise) {
  spill(pages);
  for (size_t first = 0; first + kAdvisedRun <= pages.count(); first += kAdvisedRun) {
    const int advice = first / kAdvisedRun % 2 == 0 ? MADV_REMOVE : MADV_DONTNEED;
    if (advise(pages.at(first), kAdvisedRun * kPage, advice) && advice == MADV_REMOVE) {
      for (size_t i = 0; i < kAdvisedRun; ++i) {
        pages.now_holds(first + i, kZeros);
      }
    }
  }
  pages.check_all();
  pages.check_all();
}

Pages oversize_shared(int extra_flags = 0) {
  return Pages::map(oversize_pages(), kAnonymousShared | extra_flags);
}

// Kernels before 6.13 do not take these through a pidfd.
HAZARD(cold_shared_pages_follow_advice_by_pidfd) {
  const long self = SYS(syscall(SYS_pidfd_open, getpid(), 0));
  expect_advice_is_followed(oversize_shared(), [&](char* start, size_t bytes, int advice) {
    const iovec range{start, bytes};
    return syscall(SYS_process_madvise, self, &range, 1, advice, 0) > 0;
  });
}

HAZARD(cold_shared_pages_follow_advice_by_a_ring) {
  const Ring ring;
  expect_advice_is_followed(oversize_shared(), [&](char* start, size_t bytes, int advice) {
    const int result = ring.advise(Pages(start, bytes / kPage), advice);
    EXPECT(result == 0, "the ring gave {}", result);
    return true;
  });
}

int madvise_as_i386(char* start, size_t bytes, int advice) {
  int result = 219;
  asm volatile("int $0x80"
               : "+a"(result)
               : "b"(start), "c"(bytes), "d"(advice)
               : "memory", "r8", "r9", "r10", "r11");
  return result;
}

HAZARD(cold_shared_pages_follow_advice_by_the_i386_entry) {
  // A kernel without that entry kills whoever tries it.
  int status = 0;
  SYS(waitpid(in_child([] { madvise_as_i386(nullptr, 0, MADV_NORMAL); }), &status, 0));
  expect_advice_is_followed(oversize_shared(MAP_32BIT), [&](char* start, size_t bytes, int advice) {
    const int result =
        status == 0 ? madvise_as_i386(start, bytes, advice) : madvise(start, bytes, advice);
    EXPECT(result == 0, "the advice gave {}", result);
    return true;
  });
}

HAZARD(cold_shared_pages_follow_the_advice_of_a_child_that_shares_the_memory) {
  const Pages stack = Pages::map(16);
  expect_advice_is_followed(oversize_shared(), [&](char* start, size_t bytes, int advice) {
    std::function<int()> body = [&] { return madvise(start, bytes, advice); };
    const auto call = [](void* job) { return (*static_cast<decltype(body)*>(job))(); };
    join_child(SYS(clone(call, stack.at(stack.count()), CLONE_VM | CLONE_VFORK | SIGCHLD, &body)));
    return true;
  });
}

HAZARD(cold_shared_pages_follow_advice_while_other_threads_fault_in_system_calls) {
  const Pages heap = spilled();
  std::vector<std::jthread> writers;
  const auto write_heap = [&](const std::stop_token& stop) {
    const Pipe pipe;
    std::minstd_rand random(fresh_tag());
    for (Tag tag = kZeros; !stop.stop_requested();) {
      const size_t page = random() % heap.count();
      pipe.send(heap.at(page), sizeof tag);
      pipe.receive(&tag, sizeof tag);
      EXPECT(tag == heap.tag(page), "a pipe has carried the wrong tag");
    }
  };
  expect_advice_is_followed(oversize_shared(), [&](char* start, size_t bytes, int advice) {
    constexpr size_t kWriters = 3;
    while (writers.size() < kWriters) {
      writers.emplace_back(write_heap);
    }
    return SYS(madvise(start, bytes, advice)) == 0;
  });
}

// The other thread splits the mapping and merges it again, below the pages that are removed.
HAZARD(cold_shared_pages_are_removed_while_another_thread_changes_a_protection) {
  constexpr size_t kStep = 4;
  Pages pages = spilled_shared();
  {
    const std::jthread splitter([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        SYS(mprotect(pages.at(1), kPage, PROT_NONE));
        SYS(mprotect(pages.at(1), kPage, kReadWrite));
      }
    });
    for (size_t first = kStep; first + kStep <= pages.count() / 2; first += kStep) {
      SYS(madvise(pages.at(first), kStep * kPage, MADV_REMOVE));
      for (size_t i = 0; i < kStep; ++i) {
        pages.now_holds(first + i, kZeros);
      }
    }
  }
  pages.check_all();
}

HAZARD(cold_shared_pages_survive_children_that_discard_private_memory_and_exit) {
  constexpr int kChildren = 20;
  Pages scratch = Pages::map(2);
  scratch.write_all();
  Pages pages = oversize_shared();

  spill(pages);
  for (int count = 0; count < kChildren; ++count) {
    join_child(in_child([&] {
      SYS(madvise(scratch.at(0), kPage, MADV_DONTNEED));
      SYS(madvise(scratch.at(1), kPage, MADV_DONTNEED));
      _exit(0);
    }));
  }
  pages.check_all();
}

// The kernel refuses the removal at the locked page, and has by then removed what lies before it.
HAZARD(cold_shared_pages_follow_a_removal_that_fails_half_way) {
  Pages pages = spilled_shared();
  const size_t locked = pages.count() / 4;
  SYS(mlock(pages.at(locked), kPage));
  EXPECT(madvise(pages.at(0), pages.bytes(), MADV_REMOVE) < 0 && errno == EINVAL, "no EINVAL");
  for (size_t i = 0; i < locked; ++i) {
    pages.now_holds(i, kZeros);
  }
  pages.check_all();
}

// Other processes fetch the same pages at that moment. Once the call has returned, all see zeros.
HAZARD(cold_shared_pages_are_removed_while_other_processes_read_them) {
  constexpr size_t kReaders = 2;
  constexpr size_t kStep = 16;
  auto& removed = *new (Pages::map(1, kAnonymousShared).at(0)) std::atomic<size_t>;
  Pages pages = spilled_shared();
  const size_t end = pages.count() / 2;
  std::vector<pid_t> readers;
  while (readers.size() < kReaders) {
    readers.push_back(in_child([&] {
      const auto first_word = [&](size_t page) {
        return *reinterpret_cast<volatile Tag*>(pages.at(page));
      };
      for (size_t done = 0; done < end; done = removed) {
        EXPECT(done == 0 || first_word(done - 1) == kZeros, "a removed page has come back");
        (void)first_word(done + kStep - 1);
      }
    }));
  }
  for (size_t first = 0; first < end; first += kStep) {
    SYS(madvise(pages.at(first), kStep * kPage, MADV_REMOVE));
    for (size_t i = 0; i < kStep; ++i) {
      pages.now_holds(first + i, kZeros);
    }
    removed = first + kStep;
  }
  for (const pid_t reader : readers) {
    join_child(reader);
  }
  pages.check_all();
}

}  // namespace
}  // namespace programs
