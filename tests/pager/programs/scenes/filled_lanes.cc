// The program fills the staging area while a debugger has the helper stopped in the middle of a
// move. See test_filled_lanes.py.

#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kLaneCount = 6;
constexpr uintptr_t kLaneSize = 2 << 20;

pid_t helper_to_stop() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    if (std::string name;
        std::ifstream(thread.path() / "comm") >> name && name == "spillway-helper") {
      return std::stoi(thread.path().filename());
    }
  }
  fail("there is no helper");
}

// They follow the helper's code, which is the only code without a name.
char* first_lane_to_fill() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.find(" r-xp ") != std::string::npos && line.find_first_of("/[") == std::string::npos) {
      const uintptr_t code = std::stoul(line, nullptr, 16);
      return reinterpret_cast<char*>((code + kLaneSize * 3 / 2 - 1) / kLaneSize * kLaneSize);
    }
  }
  fail("the helper has no code");
}

// slow_moving.cc removes the trigger, and stalls for 0.6 s around the move.
void stop_in_a_move(pid_t helper, const Pipe& stopped) {
  const char* const trigger = getenv("STALL_TRIGGER");
  EXPECT(trigger != nullptr, "there is no trigger");
  close(SYS(creat(trigger, S_IRUSR)));
  while (access(trigger, F_OK) == 0) {
    usleep(1000);
  }
  while (ptrace(PTRACE_SEIZE, helper, 0, 0) < 0) {  // The pager may have it just now.
    usleep(1000);
  }
  SYS(ptrace(PTRACE_INTERRUPT, helper, 0, 0));
  SYS(waitpid(helper, nullptr, __WALL));
  stopped.post();
  usleep(800'000);
  SYS(ptrace(PTRACE_DETACH, helper, 0, 0));
}

void fill_lanes_during_moves(void (*fill)(char* lane)) {
  const Pages pages = spilled();
  {
    // At random, so that every region is partly out.
    const std::jthread pressure([&](const std::stop_token& token) {
      for (std::minstd_rand random(fresh_tag()); !token.stop_requested();) {
        pages.check(random() % pages.count());
      }
    });
    const pid_t helper = helper_to_stop();
    char* const lanes = first_lane_to_fill();
    for (int round = 0; round < 3; ++round) {
      usleep(500'000);
      const Pipe stopped;
      const pid_t debugger = in_child([&] { stop_in_a_move(helper, stopped); });
      stopped.await();
      in_threads(kLaneCount, [&](size_t lane) { fill(lanes + lane * kLaneSize); });
      join_child(debugger);
    }
  }
  pages.check_all();
}

// Both calls fail on a lane that has never been used.
HAZARD(lanes_are_read_while_the_helper_is_stopped) {
  fill_lanes_during_moves([](char* lane) { madvise(lane, kLaneSize, MADV_POPULATE_READ); });
}

// As mlockall() does when it gets there.
HAZARD(lanes_are_locked_while_the_helper_is_stopped) {
  fill_lanes_during_moves([](char* lane) {
    mlock(lane, kLaneSize);
    munlock(lane, kLaneSize);
  });
}

}  // namespace
}  // namespace programs
