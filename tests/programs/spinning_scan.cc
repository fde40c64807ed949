// Preloaded into a pager. Once, its real-time scanner spins until an ordinary thread that is pinned
// to the same processor has run, as the kernel can in /proc of a process that is exiting.

#include <pthread.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <string_view>
#include <thread>

namespace {

constexpr int kReadsBeforeSpin = 20;

bool is_scanner() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return std::string_view(name.data()) == "process-scanner";
}

void spin() {
  cpu_set_t before;
  cpu_set_t last;
  sched_getaffinity(0, sizeof before, &before);
  CPU_ZERO(&last);
  CPU_SET(sysconf(_SC_NPROCESSORS_ONLN) - 1, &last);
  std::fputs("the spin begins\n", stderr);
  sched_setaffinity(0, sizeof last, &last);
  static std::atomic<bool> has_run = false;
  std::thread([] { has_run = true; }).detach();
  while (!has_run) {
  }
  sched_setaffinity(0, sizeof before, &before);
  std::fputs("the spin has ended\n", stderr);
}

}  // namespace

extern "C" ssize_t pread(int descriptor, void* into, size_t bytes, off_t offset) {
  static int reads = 0;
  if (is_scanner() && ++reads == kReadsBeforeSpin) {
    spin();
  }
  return syscall(SYS_pread64, descriptor, into, bytes, offset);
}
