// Words that the kernel writes to without waiting for a pager. See test_cold_words.py.

#include <fcntl.h>
#include <linux/futex.h>
#include <malloc.h>
#include <sched.h>
#include <signal.h>
#include <sys/rseq.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <list>
#include <thread>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kOwnStackPages = 16;

uint32_t* word_that_is_out(const Pages& pages) {
  size_t page = 0;
  while (page + 1 < pages.count() && !pages.is_out(page)) {
    ++page;
  }
  return reinterpret_cast<uint32_t*>(pages.at(page));
}

HAZARD(futex_calls_write_to_a_cold_page) {
  uint32_t own = 0;
  EXPECT(syscall(SYS_futex, &own, FUTEX_WAKE_OP_PRIVATE, 1, 1, word_that_is_out(spilled()),
                 FUTEX_OP(FUTEX_OP_ADD, 1, FUTEX_OP_CMP_EQ, 0)) >= 0,
         "futex: {}", std::strerror(errno));
}

HAZARD(thread_of_glibc_names_another_exit_word) {
  const Pages pages = spilled();
  auto* const word = reinterpret_cast<volatile uint32_t*>(pages.at(pages.count() / 2));
  const Pipe done;
  pid_t id = 0;
  std::thread([&] {
    *word = 1;
    id = static_cast<pid_t>(syscall(SYS_set_tid_address, word));
    for (int round = 0; round < 6; ++round) {
      SYS(munmap(spilled().at(0), pages.bytes()));
    }
    done.post();
  }).detach();
  done.await();
  while (syscall(SYS_tgkill, getpid(), id, 0) == 0) {
    usleep(1000);
  }
  EXPECT(*word == 0, "the word was not cleared");
}

HAZARD(first_sharer_exits_at_once) {
  uint32_t* const word = word_that_is_out(spilled());
  const Pages stack = Pages::map(kOwnStackPages);
  const auto end = [](void*) { return 0; };
  join_child(
      SYS(clone(end, stack.at(kOwnStackPages - 1), kShareMemory | CLONE_CHILD_CLEARTID | SIGCHLD,
                nullptr, nullptr, nullptr, word)));
  EXPECT(*word == 0, "the word was not cleared");
}

// No private page of this process need leave, since it has hardly any.
HAZARD(sharer_has_its_exit_word_in_shared_memory) {
  Pages pages = spilled_shared();
  const Pages stack = Pages::map(kOwnStackPages);
  auto* const word = reinterpret_cast<volatile uint32_t*>(pages.at(0));
  Pipe cold;
  for (int round = 0; round < 3; ++round) {
    pages.write_all();
  }
  *word = 1;
  const auto wait = [](void* pipe) {
    static_cast<Pipe*>(pipe)->await();
    return 0;
  };
  const pid_t sharer =
      SYS(clone(wait, stack.at(kOwnStackPages - 1), kShareMemory | CLONE_CHILD_CLEARTID | SIGCHLD,
                &cold, nullptr, nullptr, word));
  for (int round = 0; round < 12 && !pages.is_out(0); ++round) {
    for (size_t page = 2 * kPagesPerMiB; page < pages.count(); ++page) {
      pages.write(page);
    }
  }
  cold.post();
  join_child(sharer);
  EXPECT(*word == 0, "the word was not cleared");
}

// The pager stalls around its next move once the trigger is there: see slow_moving.cc. `scene` is
// given resident places all over the memory, of which some are about to leave.
void before_a_move(size_t pages_each, const std::function<void(const std::vector<char*>&)>& scene) {
  // A fault would wait for the end of the stall, so the heap gets room to spare.
  mallopt(M_TOP_PAD, kPagesPerMiB * kPage);
  const std::vector<std::string> filling(4, std::string(16 * kPage, 'x'));
  SYS(mlockall(MCL_CURRENT));
  const Pages pages = spilled();
  const char* const trigger = getenv("STALL_TRIGGER");
  SYS(close(SYS(creat(trigger, 0600))));
  const std::jthread grower([] { Pages::map(limit_pages() / 4).write_all(); });
  for (int waits = 0; waits < 5000 && access(trigger, F_OK) == 0; ++waits) {
    usleep(1000);
  }
  std::vector<char*> places;
  const size_t stride = pages_each == 1 ? kPagesPerMiB / 4 : kPagesPerMiB;
  for (size_t page = 0; page + pages_each <= pages.count(); page += stride) {
    if (absent_pages(pages.at(page), pages_each) == 0) {
      places.push_back(pages.at(page));
    }
  }
  scene(places);
}

constexpr timespec kUntilJustAfterTheMove{.tv_nsec = 450'000'000};

// It touches no memory between its sleep and its exit, as if it had lost its processor there.
void* exit_just_after_the_move(void*) {
  syscall(SYS_rseq, static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset, sizeof(rseq),
          RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
  const timespec moment = kUntilJustAfterTheMove;
  asm volatile("syscall; mov %3, %%eax; syscall" ::"a"(SYS_nanosleep), "D"(&moment), "S"(0),
               "i"(SYS_exit)
               : "memory");
  return nullptr;
}

HAZARD(first_threads_on_stacks_in_the_heap_live_within_one_move) {
  before_a_move(kOwnStackPages, [](const std::vector<char*>& places) {
    std::vector<pthread_t> threads;
    for (char* const place : places) {
      pthread_attr_t stack;
      pthread_attr_init(&stack);
      pthread_attr_setstack(&stack, place, kOwnStackPages * kPage);
      EXPECT(
          pthread_create(&threads.emplace_back(), &stack, exit_just_after_the_move, nullptr) == 0,
          "no thread");
    }
    for (const pthread_t thread : threads) {
      const timespec deadline{.tv_sec = time(nullptr) + 4};
      EXPECT(pthread_timedjoin_np(thread, nullptr, &deadline) == 0, "the word was not cleared");
    }
  });
}

HAZARD(first_robust_mutexes_are_locked_and_left_within_one_move) {
  const Pipe told;
  std::vector<pthread_mutex_t*> mutexes;
  std::jthread owner([&] {
    told.await();
    std::ranges::for_each(mutexes, pthread_mutex_lock);
    exit_just_after_the_move(nullptr);
  });
  before_a_move(1, [&](const std::vector<char*>& places) {
    pthread_mutexattr_t robust;
    pthread_mutexattr_init(&robust);
    pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
    for (char* const place : places) {
      pthread_mutex_init(mutexes.emplace_back(reinterpret_cast<pthread_mutex_t*>(place)), &robust);
    }
    told.post();
    owner.join();
    for (pthread_mutex_t* const mutex : mutexes) {
      EXPECT(pthread_mutex_trylock(mutex) == EOWNERDEAD, "the mutex was not marked");
    }
  });
}

// The calling thread owns the word, and another waits for it until this is destroyed.
class AwaitedWord {
 public:
  explicit AwaitedWord(void* place) : word_(new (place) pid_t(gettid())) {}
  ~AwaitedWord() {
    __atomic_fetch_add(word_, 0, __ATOMIC_SEQ_CST);
    call(FUTEX_UNLOCK_PI_PRIVATE);
  }

  void interrupt() { pthread_kill(waiter_.native_handle(), SIGUSR1); }

 private:
  void call(int operation) const {
    EXPECT(syscall(SYS_futex, word_, operation, 0, 0, 0, 0) == 0, "futex: {}",
           std::strerror(errno));
  }

  pid_t* const word_;
  std::jthread waiter_{[this] { call(FUTEX_LOCK_PI_PRIVATE); }};
};

HAZARD(first_waits_for_priority_inheriting_mutexes_begin_again_within_one_move) {
  signal(SIGUSR1, [](int) {});
  before_a_move(1, [](const std::vector<char*>& places) {
    std::list<AwaitedWord> words(places.begin(), places.end());
    nanosleep(&kUntilJustAfterTheMove, nullptr);
    std::ranges::for_each(words, &AwaitedWord::interrupt);
    sleep(1);
  });
}

// The pager has seen one wait. The second begins while no page leaves, so that it sees none of it.
HAZARD(deep_handler_interrupts_a_wait_for_a_priority_inheriting_mutex) {
  static const Pipe resumed;
  signal(SIGUSR1, [](int) {
    std::array<volatile char, 16 * kPage> deep{};
    resumed.await();
    deep[0] = deep[1];
  });
  const Pages pages = Pages::map(kPagesPerMiB);
  const AwaitedWord seen(pages.at(0));
  const Pages first = spilled();
  SYS(munmap(first.at(0), first.bytes()));
  usleep(500'000);
  AwaitedWord unseen(pages.at(pages.count() / 2));
  usleep(100'000);
  unseen.interrupt();
  usleep(100'000);
  for (int round = 0; round < 6 && !pages.is_out(pages.count() / 2); ++round) {
    SYS(munmap(spilled().at(0), first.bytes()));
  }
  resumed.post();
  usleep(500'000);
}

}  // namespace
}  // namespace programs
