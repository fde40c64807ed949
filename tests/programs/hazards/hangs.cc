// Faults that could be repeated for ever.

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <unistd.h>

#include <atomic>
#include <latch>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(private_mapping_of_dev_zero) {
  Pages zero = Pages::map(2 * oversize_pages(), MAP_PRIVATE, SYS(open("/dev/zero", O_RDWR)));
  for (size_t i = 0; i < zero.count() / 2; ++i) {
    zero.write(i);
  }
  expect_overflow_out(absent_pages(zero.at(0), zero.count() / 2));
  zero.check_all();
  spill(zero);
  zero.check_all();
}

int allowed_processors() {
  cpu_set_t allowed;
  SYS(sched_getaffinity(0, sizeof allowed, &allowed));
  return CPU_COUNT(&allowed);
}

// An interrupted nanosleep() writes the time that is left, and so faults with the signal pending.
void interrupt_sleepers_on_cold_pages(const std::function<void()>& meanwhile) {
  constexpr size_t kSleepers = 200;
  constexpr size_t kStride = 8;
  const Pages results = wholly_cold(Pages::map(kSleepers * kStride).at(0), kSleepers * kStride);
  signal(SIGUSR1, [](int) {});
  const int processors = allowed_processors();
  std::atomic<size_t> woken = 0;
  std::vector<std::jthread> sleepers;
  for (size_t i = 0; i < kSleepers; ++i) {
    sleepers.emplace_back([&, left = reinterpret_cast<timespec*>(results.at(i * kStride))] {
      const timespec hour{.tv_sec = 3600};
      EXPECT(nanosleep(&hour, left) < 0 && errno == EINTR, "nanosleep: {}", std::strerror(errno));
      EXPECT(left->tv_sec > 0 && left->tv_sec <= hour.tv_sec, "{} s are left", left->tv_sec);
      EXPECT(allowed_processors() == processors, "its affinity has changed");
      for (++woken; woken < kSleepers;) {
        usleep(10'000);
      }
    });
  }
  usleep(50'000);
  meanwhile();
  for (; woken < kSleepers; usleep(50'000)) {
    for (std::jthread& sleeper : sleepers) {
      pthread_kill(sleeper.native_handle(), SIGUSR1);
    }
  }
}

HAZARD(many_threads_fault_in_a_call_with_a_signal_pending) {
  interrupt_sleepers_on_cold_pages([] {});
}

HAZARD(others_discard_while_many_threads_fault_with_a_signal_pending) {
  constexpr size_t kDiscarders = 100;
  constexpr int kRounds = 5;
  Pages scratch = Pages::map(kDiscarders);
  scratch.write_all();
  std::latch start(1);
  std::vector<std::jthread> discarders;
  for (size_t i = 0; i < kDiscarders; ++i) {
    discarders.emplace_back([&, i] {
      start.wait();
      for (int round = 0; round < kRounds; ++round) {
        SYS(madvise(scratch.at(i), kPage, MADV_DONTNEED));
      }
    });
  }
  interrupt_sleepers_on_cold_pages([&] { start.count_down(); });
}

}  // namespace
}  // namespace programs
