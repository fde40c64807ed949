// Has been paged, is now smaller than the usual RLIMIT_MEMLOCK, and locks all that without
// privilege. The other test programs are too large for that. An argument names what it does
// besides: see main().

#include <sched.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <unistd.h>

#include <csignal>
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

void outgrow_the_limit() {
  Pages large = Pages::map(96 * kPagesPerMiB);
  large.write_all();
  large.check_all();
  SYS(munmap(large.at(0), large.bytes()));
}

void set_limit(int resource, rlim_t most) {
  const rlimit limit{most, most};
  SYS(setrlimit(resource, &limit));
}

void drop_privilege() {
  set_limit(RLIMIT_MEMLOCK, 8 << 20);
  SYS(setuid(54321));
}

void lock_all() {
  Pages kept = Pages::map(kPagesPerMiB / 4);
  kept.write_all();
  outgrow_the_limit();
  drop_privilege();
  for (const int flags : {MCL_CURRENT, MCL_CURRENT | MCL_FUTURE}) {
    wait_for_helper();
    expect_success(mlockall(flags), "mlockall");
    EXPECT(kept.pages_out() == 0, "locked pages are out");
    kept.check_all();
  }
  wait_for_helper();
  kept.check_all();
}

// No helper can be made in the sandbox. With `must_lock`, the call must succeed all the same.
void grow_after_locking_in(std::string_view sandbox, bool must_lock) {
  outgrow_the_limit();
  wait_for_helper();
  if (sandbox == "new-pids") {
    SYS(unshare(CLONE_NEWPID));
  }
  drop_privilege();
  if (sandbox == "no-files") {
    set_limit(RLIMIT_NOFILE, 3);
  } else if (sandbox == "no-threads") {
    set_limit(RLIMIT_NPROC, 1);
  }
  if (const int result = mlockall(MCL_CURRENT); must_lock || errno != ENOMEM) {
    expect_success(result, "mlockall");
  }
  outgrow_the_limit();
}

void lock_beside_a_timer() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  SYS(sigaction(SIGALRM, &action, nullptr));
  const itimerval often{{0, 1000}, {0, 1000}};
  SYS(setitimer(ITIMER_REAL, &often, nullptr));
  for (int round = 0; round < 500; ++round) {
    expect_success(mlockall(MCL_CURRENT), "mlockall");
  }
}

}  // namespace
}  // namespace programs

int main(int count, char** words) {
  if (count == 1) {
    programs::lock_all();
  } else if (std::string_view(words[1]) == "timer") {
    programs::lock_beside_a_timer();
  } else {
    programs::grow_after_locking_in(words[1], count > 2);
  }
}
