// Words that the kernel itself writes to, in pages that may be out.

#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/rseq.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kSpots = 32;

pthread_mutex_t* spot(const Pages& pages, size_t number) {
  return reinterpret_cast<pthread_mutex_t*>(pages.at(number * (pages.count() / kSpots) + 1));
}

void make_mutex(pthread_mutex_t* mutex, int protocol, int robustness) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setprotocol(&kind, protocol);
  pthread_mutexattr_setrobust(&kind, robustness);
  pthread_mutexattr_setpshared(&kind, robustness == PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(mutex, &kind);
}

// A signal makes the wait start again.
void wait_for_an_inheriting_mutex(const Pages& pages) {
  pthread_mutex_t* const mutex = spot(pages, kSpots / 2);
  make_mutex(mutex, PTHREAD_PRIO_INHERIT, PTHREAD_MUTEX_STALLED);
  signal(SIGUSR1, [](int) {});
  pthread_mutex_lock(mutex);
  std::jthread waiter([&] { EXPECT(pthread_mutex_lock(mutex) == 0, "it was not locked"); });
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  for (int round = 0; round < 6; ++round) {
    SYS(munmap(spilled().at(0), pages.bytes()));
    pthread_kill(waiter.native_handle(), SIGUSR1);
  }
  expect_overflow_out(pages.pages_out());
  pthread_mutex_unlock(mutex);
}

HAZARD(a_wait_for_a_priority_inheriting_mutex_outlasts_evictions) {
  wait_for_an_inheriting_mutex(spilled());
}

HAZARD(a_wait_for_a_priority_inheriting_mutex_in_shared_memory_outlasts_evictions) {
  wait_for_an_inheriting_mutex(spilled_shared());
}

// Each mutex is fought over only once in a while.
void contend_for_many_inheriting_mutexes(const Pages& pages) {
  constexpr size_t kOwners = 3;
  const auto mutex_in = [&](size_t page) {
    return reinterpret_cast<pthread_mutex_t*>(pages.at(page % pages.count()));
  };
  for (size_t page = 0; page < pages.count(); ++page) {
    make_mutex(mutex_in(page), PTHREAD_PRIO_INHERIT, PTHREAD_MUTEX_STALLED);
  }
  // The first wait outlasts its page.
  pthread_mutex_lock(mutex_in(0));
  std::jthread first([&] { pthread_mutex_lock(mutex_in(0)), pthread_mutex_unlock(mutex_in(0)); });
  usleep(100'000);
  for (size_t page = 0; page < 2 * pages.count(); ++page) {
    *reinterpret_cast<volatile char*>(pages.at(page % pages.count()) + kPage / 2) = 1;
  }
  pthread_mutex_unlock(mutex_in(0));
  first.join();

  // A signal makes a wait start again, and the kernel then looks at the word anew.
  signal(SIGUSR1, [](int) {});
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  const std::jthread writer([&](const std::stop_token& token) {
    for (size_t page = 0; !token.stop_requested(); ++page) {
      *reinterpret_cast<volatile char*>(pages.at(page % pages.count()) + kPage / 2) = 1;
    }
  });
  in_threads(kOwners, [&](size_t number) {
    for (size_t page = number; std::chrono::steady_clock::now() < end; page += 1031) {
      pthread_mutex_t* const mutex = mutex_in(page);
      pthread_mutex_lock(mutex);
      std::jthread waiter([&] { pthread_mutex_lock(mutex), pthread_mutex_unlock(mutex); });
      usleep(1000);
      pthread_kill(waiter.native_handle(), SIGUSR1);
      usleep(100);
      pthread_mutex_unlock(mutex);
    }
  });
}

HAZARD(brief_waits_for_priority_inheriting_mutexes_outlast_evictions) {
  contend_for_many_inheriting_mutexes(spilled());
}

HAZARD(brief_waits_for_priority_inheriting_mutexes_in_shared_memory_outlast_evictions) {
  contend_for_many_inheriting_mutexes(spilled_shared());
}

// As a runtime does that makes its threads itself, and keeps in its heap the word that it joins on.
HAZARD(exit_word_of_a_bare_thread_is_cleared) {
  const Pages pages = spilled();
  auto* const word = reinterpret_cast<volatile pid_t*>(spot(pages, kSpots / 2));
  const Pages stack = Pages::map(16);
  Pipe go;
  const auto await_word = [](void* pipe) {
    char byte = 0;
    return static_cast<int>(syscall(SYS_read, static_cast<Pipe*>(pipe)->reading_end(), &byte, 1));
  };
  constexpr int kFlags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD |
                         CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID;
  const pid_t thread = SYS(clone(await_word, stack.at(15), kFlags, &go, word, nullptr, word));
  for (int round = 0; round < 3; ++round) {
    SYS(munmap(spilled().at(0), pages.bytes()));
  }
  expect_overflow_out(pages.pages_out());
  go.post();
  while (syscall(SYS_tgkill, getpid(), thread, 0) == 0) {
    usleep(1000);
  }
  EXPECT(*word == 0, "the word was not cleared, so a join would hang");
}

// `flags` make threads, or processes in the same memory.
void join_brief_clones(int flags) {
  constexpr size_t kStackPages = 4;
  const Pages pages = spilled();
  const Pages stacks = Pages::map(kSpots * kStackPages);
  const auto word = [&](size_t number) { return reinterpret_cast<pid_t*>(spot(pages, number)); };
  const auto start = [&](size_t number, int (*body)(void*), const void* argument) {
    return SYS(clone(body, stacks.at((number + 1) * kStackPages),
                     flags | kShareMemory | CLONE_PARENT_SETTID | CLONE_CHILD_CLEARTID,
                     const_cast<void*>(argument), word(number), nullptr, word(number)));
  };
  const auto join = [&](size_t number, pid_t id) {
    while ((flags & CLONE_THREAD) != 0 ? tgkill(getpid(), id, 0) == 0
                                       : waitpid(id, nullptr, 0) < 0) {
      usleep(100);
    }
    EXPECT(*word(number) == 0, "the word was not cleared, so a join would hang");
  };
  const auto read_between = [&] {
    for (size_t page = 0; page < pages.count(); ++page) {
      if (page % (pages.count() / kSpots) > 2) {
        (void)*reinterpret_cast<volatile char*>(pages.at(page));
      }
    }
  };
  // The first outlasts the page of its word.
  const Pipe go;
  const auto await_word = [](void* pipe) {
    char byte = 0;
    return static_cast<int>(syscall(SYS_read, static_cast<Pipe*>(pipe)->reading_end(), &byte, 1));
  };
  const pid_t first = start(0, await_word, &go);
  for (int round = 0; round < 5; ++round) {
    read_between();
    usleep(100'000);
  }
  go.post();
  join(0, first);
  const std::jthread reader([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      read_between();
    }
  });
  const auto linger = [](void*) {
    const timespec moment{.tv_nsec = 1'000'000};
    return static_cast<int>(syscall(SYS_nanosleep, &moment, nullptr));
  };
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(3);
       std::chrono::steady_clock::now() < end;) {
    std::array<pid_t, kSpots> ids{};
    for (size_t number = 0; number < kSpots; ++number) {
      ids[number] = start(number, linger, nullptr);
    }
    for (size_t number = 0; number < kSpots; ++number) {
      join(number, ids[number]);
    }
  }
}

HAZARD(exit_words_of_brief_bare_threads_are_cleared) {
  join_brief_clones(CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD);
}

HAZARD(exit_words_of_brief_sharers_are_cleared) {
  join_brief_clones(SIGCHLD);
}

HAZARD(exit_word_of_a_sharer_that_starts_as_paging_ends_is_cleared) {
  Pages pages = spilled();
  size_t cold = 0;
  while (cold + 1 < pages.count() && !pages.is_out(cold)) {
    ++cold;
  }
  auto* const word = reinterpret_cast<pid_t*>(pages.at(cold));
  const Pages stack = Pages::map(16);
  const auto wait_for_ever = [](void*) { return static_cast<int>(syscall(SYS_pause)); };
  const pid_t sharer =
      SYS(clone(wait_for_ever, stack.at(15), kShareMemory | CLONE_CHILD_CLEARTID | SIGCHLD, nullptr,
                nullptr, nullptr, word));
  for (size_t before = pages.pages_out(), steps = 0;
       steps < limit_pages() / kPagesPerMiB && pages.pages_out() <= before; ++steps) {
    Pages::map(kPagesPerMiB).write_all();
  }

  SYS(kill(sharer, SIGKILL));
  SYS(waitpid(sharer, nullptr, 0));
  EXPECT(*word == 0, "the word was not cleared");
}

HAZARD(a_wait_of_a_sharer_for_a_priority_inheriting_mutex_outlasts_evictions) {
  const Pages pages = spilled();
  auto* const word = reinterpret_cast<pid_t*>(spot(pages, kSpots / 2));
  *word = gettid();
  signal(SIGUSR1, [](int) {});
  const Pages stack = Pages::map(16);
  const auto lock = [](void* mutex) {
    return static_cast<int>(syscall(SYS_futex, mutex, FUTEX_LOCK_PI_PRIVATE, 0, nullptr));
  };
  const pid_t sharer = SYS(clone(lock, stack.at(15), kShareMemory | SIGCHLD, word));
  usleep(300'000);
  for (int round = 0; round < 6; ++round) {
    SYS(munmap(spilled().at(0), pages.bytes()));
    SYS(kill(sharer, SIGUSR1));
  }
  usleep(100'000);
  SYS(syscall(SYS_futex, word, FUTEX_UNLOCK_PI_PRIVATE));
  join_child(sharer);
}

HAZARD(sharer_of_the_memory_holds_a_cold_robust_mutex) {
  struct Mutex {
    robust_list entry;
    volatile uint32_t word;
  };
  const Pages pages = spilled();
  auto* const mutex = reinterpret_cast<Mutex*>(pages.at(pages.count() / 2));
  static robust_list_head head{{&mutex->entry}, offsetof(Mutex, word)};
  mutex->entry.next = &head.list;
  const Pages stack = Pages::map(16);
  const auto hold_for_ever = [](void*) {
    syscall(SYS_set_robust_list, &head, sizeof head);
    return static_cast<int>(syscall(SYS_pause));
  };
  const pid_t sharer = SYS(clone(hold_for_ever, stack.at(15), kShareMemory | SIGCHLD, nullptr));
  mutex->word = sharer;
  for (int round = 0; round < 6; ++round) {
    SYS(munmap(spilled().at(0), pages.bytes()));
  }
  SYS(kill(sharer, SIGKILL));
  SYS(waitpid(sharer, nullptr, 0));
  EXPECT((mutex->word & FUTEX_OWNER_DIED) != 0, "the mutex was not marked");
}

// The kernel clears a word in the thread's record, which lies on the stack that it is given.
HAZARD(brief_threads_on_stacks_in_the_heap_can_be_joined) {
  constexpr size_t kStackPages = 16;
  constexpr size_t kAtOnce = 64;
  const Pages pages = spilled();
  const auto read_all = [](void* all) -> void* {
    for (size_t page = 0; page < static_cast<Pages*>(all)->count(); ++page) {
      (void)*reinterpret_cast<volatile char*>(static_cast<Pages*>(all)->at(page));
    }
    return nullptr;
  };
  // As when a thread loses its processor between its last look at its record and its exit.
  const auto linger = [](void*) -> void* {
    // Or the kernel would touch the record as the thread wakes.
    syscall(SYS_rseq, static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset, sizeof(rseq),
            RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
    const timespec moment{.tv_nsec = 3'000'000};
    syscall(SYS_nanosleep, &moment, nullptr);
    syscall(SYS_exit, 0);
    return nullptr;
  };
  const auto start = [&](size_t number, void* (*body)(void*)) {
    pthread_attr_t place;
    pthread_attr_init(&place);
    pthread_attr_setstack(&place, pages.at(number * (pages.count() / kAtOnce)),
                          kStackPages * kPage);
    pthread_t thread;
    EXPECT(pthread_create(&thread, &place, body, const_cast<Pages*>(&pages)) == 0, "no thread");
    return thread;
  };
  const auto join = [](pthread_t thread) {
    const timespec deadline{.tv_sec = time(nullptr) + 30};
    EXPECT(pthread_timedjoin_np(thread, nullptr, &deadline) == 0, "its word was not cleared");
  };
  join(start(0, read_all));
  const std::jthread reader([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      read_all(const_cast<Pages*>(&pages));
    }
  });
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(3);
       std::chrono::steady_clock::now() < end;) {
    std::array<pthread_t, kAtOnce> threads{};
    for (size_t number = 0; number < kAtOnce; ++number) {
      threads[number] = start(number, linger);
    }
    usleep(4000);
    std::ranges::for_each(threads, join);
  }
}

// `die_after` runs its argument in a thread or a process, which then ends.
void die_holding_mutexes(const Pages& pages, const auto& die_after) {
  const auto lock_all = [&] {
    for (size_t number = 0; number < kSpots; ++number) {
      make_mutex(spot(pages, number), PTHREAD_PRIO_NONE, PTHREAD_MUTEX_ROBUST);
      pthread_mutex_lock(spot(pages, number));
    }
  };
  const auto expect_marked = [&] {
    for (size_t number = 0; number < kSpots; ++number) {
      EXPECT(pthread_mutex_trylock(spot(pages, number)) == EOWNERDEAD, "{} stays locked", number);
      pthread_mutex_unlock(spot(pages, number));
    }
  };
  const auto write_between = [&] {
    for (size_t page = 0; page < pages.count(); ++page) {
      if (page % (pages.count() / kSpots) > 2) {
        *reinterpret_cast<volatile uint64_t*>(pages.at(page)) = page + 1;
      }
    }
  };
  // The first owner outlasts the pages of its mutexes.
  die_after([&] {
    lock_all();
    write_between();
  });
  expect_marked();
  const std::jthread writer([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      write_between();
    }
  });
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(4);
       std::chrono::steady_clock::now() < end;) {
    die_after(lock_all);
    expect_marked();
  }
}

HAZARD(robust_mutexes_are_marked_though_their_owners_die_during_evictions) {
  die_holding_mutexes(spilled(), [](const auto& body) { std::jthread{body}.join(); });
}

HAZARD(shared_robust_mutexes_are_marked_though_their_owners_die_during_evictions) {
  die_holding_mutexes(spilled_shared(), [](const auto& body) { join_child(in_child(body)); });
}

}  // namespace
}  // namespace programs
