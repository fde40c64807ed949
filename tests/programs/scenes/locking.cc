// mlockall() comes while pages are leaving.

#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <chrono>
#include <random>

#include "hazards/hazard.h"

namespace programs {
namespace {

using Clock = std::chrono::steady_clock;

pid_t press_until(const Pipe& go) {
  return in_child([&] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    Pages pages = Pages::map(limit_pages());
    for (pollfd done{go.reading_end(), POLLIN}; poll(&done, 1, 0) == 0;) {
      pages.write_all();
    }
  });
}

HAZARD(all_is_locked_during_evictions) {
  const Pipe go;
  const pid_t rival = press_until(go);
  Pages pages = Pages::map(limit_pages() / 4);
  size_t were_out = 0;
  std::minstd_rand random(fresh_tag());
  for (const auto until = Clock::now() + std::chrono::seconds(8); Clock::now() < until;) {
    pages.write_all();
    while (pages.pages_out() < pages.count() / 2 && Clock::now() < until) {
      usleep(1000);
    }
    for (size_t visit = 0; visit < pages.count() / 16; ++visit) {
      pages.check(random() % pages.count());
    }
    usleep(random() % 20'000);
    were_out += pages.pages_out();
    SYS(mlockall(MCL_CURRENT));
    pages.check_all();
    SYS(munlockall());
  }
  go.post();
  join_child(rival);
  expect_were_out(were_out, 1);
}

HAZARD(all_is_locked_as_the_first_pages_leave) {
  const Pipe go;
  const pid_t rival = press_until(go);
  Pages pages = Pages::map(limit_pages() / 16);
  pages.write_all();
  const int sizes = SYS(open("/proc/self/statm", O_RDONLY));
  const auto resident = [&] {
    std::array<char, 128> text{};
    SYS(pread(sizes, text.data(), text.size() - 1, 0));
    return std::strtol(std::strchr(text.data(), ' '), nullptr, 10);
  };
  for (const auto until = Clock::now() + std::chrono::seconds(6); Clock::now() < until;) {
    // Until just after some pages have left.
    for (long most = 0, now = 0; now > most - 16 && Clock::now() < until; usleep(100)) {
      now = resident();
      most = std::max(most, now);
    }
    SYS(mlockall(MCL_CURRENT));
    SYS(munlockall());
    pages.check_all();
  }
  go.post();
  join_child(rival);
}

HAZARD(pages_that_are_locked_on_fault_stay) {
  Pages locked = Pages::map(limit_pages() / 8);
  locked.write_all();
  const Pages pressure = spilled();
  SYS(munmap(pressure.at(0), pressure.bytes()));
  SYS(mlockall(MCL_CURRENT | MCL_ONFAULT));
  locked.write_all();
  Pages pages = spilled();
  for (int round = 0; round < 3; ++round) {
    spill(pages);
  }
  EXPECT(locked.pages_out() == 0, "{} locked pages were taken away", locked.pages_out());
  locked.check_all();
}

}  // namespace
}  // namespace programs
