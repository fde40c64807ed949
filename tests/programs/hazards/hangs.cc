// Programs that once made the pager repeat a fault for ever.

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <latch>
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

bool is_registered(const void* mapping) {
  std::ifstream smaps("/proc/self/smaps");
  const std::string start = fmt::format("{:x}-", reinterpret_cast<uintptr_t>(mapping));
  std::string line;
  while (std::getline(smaps, line) && !line.starts_with(start)) {
  }
  while (std::getline(smaps, line) && !line.starts_with("VmFlags:")) {
  }
  return line.find(" um") != line.npos;
}

// With faulty_userfaultfd.cc in the pager, it appears for sure just as the pager is registering the
// new mapping and the hole below that. No fault is served meanwhile, so all else is locked.
HAZARD(dev_zero_appears_beside_a_new_mapping) {
  const char* const trigger = getenv("BLOCK_REGISTERS");
  const int device = SYS(open("/dev/zero", O_RDWR));
  SYS(mlockall(MCL_CURRENT | MCL_ONFAULT));
  const Pages pressure = spilled();
  const size_t count = limit_pages() / 4;
  usleep(200'000);  // For the pager to finish with the mappings so far.
  const int waits = trigger != nullptr ? SYS(creat(trigger, S_IRUSR | S_IWUSR)) : -1;
  SYS(mmap(nullptr, 2 * count * kPage, kReadWrite, kPrivate, -1, 0));
  while (trigger != nullptr && lseek(waits, 0, SEEK_END) == 0) {
    usleep(1000);
  }
  void* const address = SYS(mmap(nullptr, count * kPage, kReadWrite, MAP_PRIVATE, device, 0));
  if (trigger != nullptr) {
    SYS(unlink(trigger));
    while (!is_registered(address)) {
      usleep(1000);
    }
  }
  Pages zero(address, count);
  zero.write_all();
  pressure.check_all();
  zero.check_all();
}

int allowed_processors() {
  cpu_set_t allowed;
  SYS(sched_getaffinity(0, sizeof allowed, &allowed));
  return CPU_COUNT(&allowed);
}

// An interrupted nanosleep() writes the time that is left. With the signal still pending, a fault
// on that does not sleep, but is raised again and again. A ptrace stop has the same effect.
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

// The kernel hands over an event only while no fault is queued, and takes no page while an event
// is.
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
