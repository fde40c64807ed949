// The program fills the staging area while a debugger has the helper stopped in the middle of a
// move. See test_filled_lanes.py.

#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kLaneCount = 6;
constexpr uintptr_t kLaneSize = 2 << 20;
constexpr uint64_t kPresentBit = uint64_t{1} << 63;
constexpr uint64_t kProtectedBit = uint64_t{1} << 57;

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
void stop_in_a_move(pid_t helper, const std::function<void()>& meanwhile) {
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
  meanwhile();
  usleep(800'000);
  SYS(ptrace(PTRACE_DETACH, helper, 0, 0));
}

// `round` is given the helper and the first lane.
Pages amid_evictions(const std::function<void(pid_t, char*)>& round) {
  Pages pages = spilled();
  {
    // At random, so that every region is partly out.
    const std::jthread pressure([&](const std::stop_token& token) {
      for (std::minstd_rand random(fresh_tag()); !token.stop_requested();) {
        pages.check(random() % pages.count());
      }
    });
    const pid_t helper = helper_to_stop();
    char* const lanes = first_lane_to_fill();
    for (int rounds = 0; rounds < 3; ++rounds) {
      usleep(500'000);
      round(helper, lanes);
    }
  }
  return pages;
}

void fill_lanes_during_moves(void (*fill)(char* lane)) {
  amid_evictions([&](pid_t helper, char* lanes) {
    const Pipe stopped;
    const pid_t debugger = in_child([&] { stop_in_a_move(helper, [&] { stopped.post(); }); });
    stopped.await();
    in_threads(kLaneCount, [&](size_t lane) { fill(lanes + lane * kLaneSize); });
    join_child(debugger);
  }).check_all();
}

// How many pages of the range have all these bits in their entries of /proc/PID/pagemap.
size_t count_pages_with(uint64_t bits, pid_t process, const char* start, size_t bytes) {
  std::vector<uint64_t> entries(bytes / kPage);
  const int map = SYS(open(("/proc/" + std::to_string(process) + "/pagemap").c_str(), O_RDONLY));
  SYS(pread(map, entries.data(), entries.size() * sizeof bits,
            reinterpret_cast<uintptr_t>(start) / kPage * sizeof bits));
  close(map);
  return std::ranges::count_if(entries, [&](uint64_t entry) { return (entry & bits) == bits; });
}

// One that holds moved pages is left alone, since those are the program's own data.
void write_to_empty_lanes(pid_t process, char* lanes) {
  char junk = 'x';
  for (char* lane = lanes; lane < lanes + kLaneCount * kLaneSize; lane += kLaneSize) {
    const bool is_empty = count_pages_with(kPresentBit, process, lane, kLaneSize) == 0;
    for (char* page = lane; is_empty && page < lane + kLaneSize; page += kPage) {
      const iovec from{&junk, 1};
      const iovec to{page, 1};
      process_vm_writev(process, &from, 1, &to, 1, 0);
    }
  }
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

// The pager write-protects the place of each page that it takes to have moved.
HAZARD(lanes_are_written_while_the_helper_is_stopped) {
  const Pages pages = amid_evictions([](pid_t helper, char* lanes) {
    join_child(
        in_child([&] { stop_in_a_move(helper, [&] { write_to_empty_lanes(getppid(), lanes); }); }));
  });
  EXPECT(count_pages_with(kPresentBit | kProtectedBit, getpid(), pages.at(0), pages.bytes()) == 0,
         "a page that is still there counts as evicted");
  pages.check_all();
}

}  // namespace
}  // namespace programs
