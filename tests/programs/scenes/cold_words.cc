// More words that the kernel itself writes to, in pages that are out.

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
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

HAZARD(sharer_exits_at_once) {
  uint32_t* const word = word_that_is_out(spilled());
  const Pages stack = Pages::map(kOwnStackPages);
  const auto end = [](void*) { return 0; };
  join_child(
      SYS(clone(end, stack.at(kOwnStackPages - 1), kShareMemory | CLONE_CHILD_CLEARTID | SIGCHLD,
                nullptr, nullptr, nullptr, word)));
  EXPECT(*word == 0, "the word was not cleared");
}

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
    press_with_unmapped_pages();
    for (size_t page = 2 * kPagesPerMiB; page < pages.count(); ++page) {
      pages.write(page);
    }
  }
  cold.post();
  join_child(sharer);
  EXPECT(*word == 0, "the word was not cleared");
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
    press_with_unmapped_pages();
    SYS(munmap(spilled().at(0), first.bytes()));
  }
  resumed.post();
  usleep(500'000);
}

}  // namespace
}  // namespace programs
