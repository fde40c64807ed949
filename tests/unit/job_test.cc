#include "container/supervision/job.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/wait.h>

#include <array>

#include "support/fake_cgroup.h"

namespace spillway {
namespace {

// Bug 2024. The pipe stands for the caller's streams, and for the claim on the cgroup.
TEST(Job, ItsProcessEndsIfItsParentDiesBeforeTheCommandBegins) {
  const Path folder = Path(testing::TempDir()) / fmt::format("job-{}", ::getpid());
  make_fake_cgroup(folder);
  ASSERT_TRUE(write_file(folder / "cgroup.procs", ""));
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
  const Fd reader(ends[0]);
  Fd inherited(ends[1]);

  const pid_t parent = ::fork();
  if (parent == 0) {
    ::setpgid(0, 0);
    const Result<Cgroup> cgroup = Cgroup::open(folder);
    const Result<Job> job = Job::start({"touch", folder / "begun"}, *cgroup, 0);
    ::_exit(job ? 0 : 1);
  }
  inherited.reset();
  pollfd closed{reader.get(), POLLIN};
  if (::poll(&closed, 1, 30'000) != 1) {
    ADD_FAILURE() << "the process is left";
    ::kill(-parent, SIGKILL);
  }
  int status = -1;
  ::waitpid(parent, &status, 0);

  EXPECT_EQ(status, 0);
  EXPECT_FALSE(std::filesystem::exists(folder / "begun"));
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace spillway
