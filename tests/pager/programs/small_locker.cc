// Has been paged, is now smaller than the usual RLIMIT_MEMLOCK, and locks all that without
// privilege. The other test programs are too large for that.

#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {
namespace {

void wait_for_helper() {
  using Tasks = std::filesystem::directory_iterator;
  for (int tries = 0; std::distance(Tasks("/proc/self/task"), Tasks()) < 2; ++tries) {
    EXPECT(tries < 3000, "it has no helper");
    usleep(10'000);
  }
}

void run() {
  Pages kept = Pages::map(kPagesPerMiB / 4);
  Pages large = Pages::map(96 * kPagesPerMiB);
  kept.write_all();
  large.write_all();
  large.check_all();
  SYS(munmap(large.at(0), large.bytes()));
  const rlimit usual{8 << 20, 8 << 20};
  SYS(setrlimit(RLIMIT_MEMLOCK, &usual));
  SYS(setuid(54321));
  for (const int flags : {MCL_CURRENT, MCL_CURRENT | MCL_FUTURE}) {
    wait_for_helper();
    expect_success(mlockall(flags), "mlockall");
    EXPECT(kept.pages_out() == 0, "locked pages are out");
    kept.check_all();
  }
  wait_for_helper();
  kept.check_all();
}

}  // namespace
}  // namespace programs

int main() {
  programs::run();
}
