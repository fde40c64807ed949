// Threads read the helper's staging area while a debugger keeps stopping the helper.

#include <signal.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <filesystem>
#include <fstream>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr uintptr_t kLaneBytes = 2 << 20;

// It lies just above the helper's code, which is the only code without a name.
uintptr_t first_lane() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find("xp ") != std::string::npos && line.find_first_of("/[") == std::string::npos) {
      const uintptr_t end = std::stoul(line.substr(line.find('-') + 1), nullptr, 16);
      return (end + 2 * kPage + kLaneBytes - 1) & ~(kLaneBytes - 1);
    }
  }
  return 0;
}

void keep_stopping_the_helper_of(pid_t process) {
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process))) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    const pid_t helper = std::stoi(task.path().filename());
    for (std::minstd_rand random; name == "spillway-helper"; usleep(random() % 3000)) {
      if (ptrace(PTRACE_SEIZE, helper, 0, 0) == 0) {
        ptrace(PTRACE_INTERRUPT, helper, 0, 0);
        waitpid(helper, nullptr, __WALL);
        usleep(15'000);
        ptrace(PTRACE_DETACH, helper, 0, 0);
      }
    }
  }
}

HAZARD(lane_is_read_while_a_debugger_stops_the_helper) {
  const Pipe has_helper;
  const pid_t debugger = in_child([&] {
    has_helper.await();
    keep_stopping_the_helper_of(getppid());
  });
  const Pages pages = spilled();
  const uintptr_t lane = first_lane();
  EXPECT(lane != 0, "it has no helper");
  has_helper.post();
  const auto peek = [&](const std::stop_token& stop, unsigned seed) {
    for (std::minstd_rand random(seed); !stop.stop_requested(); usleep(random() % 100'000)) {
      char byte = 0;
      const iovec to{&byte, 1};
      const iovec from{reinterpret_cast<void*>(lane + random() % kLaneBytes), 1};
      process_vm_readv(getpid(), &to, 1, &from, 1, 0);
    }
  };
  std::vector<std::jthread> readers;
  for (unsigned seed = 1; seed <= 32; ++seed) {
    readers.emplace_back(peek, seed);
  }
  std::minstd_rand random;
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(8);
       std::chrono::steady_clock::now() < end;) {
    pages.check(random() % pages.count());
  }
  SYS(kill(debugger, SIGKILL));
  SYS(waitpid(debugger, nullptr, 0));
  pages.check_all();
}

}  // namespace
}  // namespace programs
