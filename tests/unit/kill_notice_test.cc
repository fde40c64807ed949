#include "container/supervision/kill_notice.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <csignal>

#include "support/fake_cgroup.h"

namespace spillway {
namespace {

// swap/test_container_units.py runs it on Linux 6.1 too, for bug 1340.
TEST(KillNotice, ReachesThePipeThatIsTheContainersStandardError) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const Fd log(ends[0]);
  const pid_t child = ::fork();
  if (child == 0) {
    ::dup2(ends[1], STDERR_FILENO);
    ::raise(SIGSTOP);
    ::_exit(0);
  }
  ::close(ends[1]);
  ::waitpid(child, nullptr, WUNTRACED);
  const Path path = Path(testing::TempDir()) / fmt::format("killed-{}", ::getpid());
  make_fake_cgroup(path);
  EXPECT_TRUE(write_file(path / "cgroup.procs", fmt::format("{}\n", child)));

  send_kill_notice(*Cgroup::open(path), {}, "too large");

  pollfd written{log.get(), POLLIN};
  std::array<char, 64> line{};
  if (::poll(&written, 1, 20'000) == 1) {
    EXPECT_GT(::read(log.get(), line.data(), line.size() - 1), 0);
  }
  EXPECT_STREQ(line.data(), "spillway: too large\n");
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  std::filesystem::remove_all(path);
}

}  // namespace
}  // namespace spillway
