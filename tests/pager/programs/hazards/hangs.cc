// Programs that once made the pager repeat a fault for ever.

#include <fcntl.h>
#include <signal.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// The kernel lets such a mapping be registered with a userfaultfd, but not be filled through one.
HAZARD(private_mapping_of_dev_zero) {
  Pages zero = Pages::map(limit_pages() / 3, MAP_PRIVATE, SYS(open("/dev/zero", O_RDWR)));
  for (size_t i = 0; i < zero.count() / 2; ++i) {
    zero.write(i);
  }
  const Pages pressure = spilled();
  pressure.check_all();
  zero.check_all();
  zero.write_all();
  pressure.check_all();
  zero.check_all();
}

// An interrupted nanosleep() writes the time that is left. With the signal still pending, a fault
// on that does not sleep, but is raised again and again. A ptrace stop has the same effect.
HAZARD(many_threads_fault_in_a_call_with_a_signal_pending) {
  constexpr size_t kSleepers = 200;
  constexpr size_t kStride = 8;
  const Pages results = wholly_cold(Pages::map(kSleepers * kStride).at(0), kSleepers * kStride);
  signal(SIGUSR1, [](int) {});
  std::atomic<size_t> woken = 0;
  std::vector<std::jthread> sleepers;
  for (size_t i = 0; i < kSleepers; ++i) {
    sleepers.emplace_back([&, left = reinterpret_cast<timespec*>(results.at(i * kStride))] {
      const timespec hour{.tv_sec = 3600};
      EXPECT(nanosleep(&hour, left) < 0 && errno == EINTR, "nanosleep: {}", std::strerror(errno));
      EXPECT(left->tv_sec > 0 && left->tv_sec <= hour.tv_sec, "{} s are left", left->tv_sec);
      for (++woken; woken < kSleepers;) {
        usleep(10'000);
      }
    });
  }
  while (woken < kSleepers) {
    usleep(50'000);
    for (std::jthread& sleeper : sleepers) {
      pthread_kill(sleeper.native_handle(), SIGUSR1);
    }
  }
}

}  // namespace
}  // namespace programs
