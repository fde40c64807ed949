#include "pager/process/tracing/traced_threads.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace spillway {
namespace {

// Returns how a child ended that was stopped `delay` after it had been sent SIGABRT.
int status_of_crash_stopped_after(Duration delay, const Path& folder) {
  std::array<int, 2> ready{};
  EXPECT_EQ(::pipe(ready.data()), 0);
  const pid_t child = ::fork();
  if (child == 0) {
    const rlimit small{64 << 10, 64 << 10};
    if (::chdir(folder.c_str()) == 0 && ::setrlimit(RLIMIT_CORE, &small) == 0) {
      ::signal(SIGABRT, SIG_DFL);
      ::close(ready[1]);
      ::pause();
    }
    ::_exit(1);
  }
  ::close(ready[1]);
  char nothing = 0;
  EXPECT_EQ(::read(Fd(ready[0]).get(), &nothing, 1), 0);
  std::thread([&] {
    ::kill(child, SIGABRT);
    for (const Instant until = monotonic_now() + delay; monotonic_now() < until;) {
    }
    TracedThreads threads(child);
    for ((void)threads.interrupt_all(0); !threads.empty(); std::this_thread::sleep_for(100us)) {
      threads.collect();
      threads.release();
    }
  }).join();
  int status = 0;
  ::waitpid(child, &status, 0);
  return status;
}

TEST(TracedThreads, StoppingAProcessDoesNotEndItsCoreDump) {
  if (read_file("/proc/sys/kernel/core_pattern").value_or("") != "core\n") {
    GTEST_SKIP() << "kernel.core_pattern is not `core`";
  }
  const Path folder = Path(testing::TempDir()) / fmt::format("cores-{}", ::getpid());
  ASSERT_TRUE(make_directories(folder));
  for (Duration delay = 0us; delay < 400us; delay += 4us) {
    EXPECT_TRUE(WCOREDUMP(status_of_crash_stopped_after(delay, folder))) << delay.count();
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace spillway
