#include "container/cgroups/cgroup.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <functional>

#include "support/fake_cgroup.h"

namespace spillway {
namespace {

TEST(Cgroup, AHandleDoesNotLimitALaterCgroupAtItsPath) {
  const Path parent = Path(testing::TempDir()) / fmt::format("cgroups-{}", ::getpid());
  make_fake_cgroup(parent / "container");
  const Result<Cgroup> earlier = Cgroup::open(parent / "container");
  std::filesystem::rename(parent / "container", parent / "ended");
  make_fake_cgroup(parent / "container");

  EXPECT_TRUE(earlier->set_limit(4096));

  EXPECT_EQ(earlier->limit(), 4096);
  EXPECT_NE(Cgroup::open(parent / "container")->limit(), 4096);
  std::filesystem::remove_all(parent);
}

// Bug 2025. The file of the claim differs between the versions of cgroups.
TEST(Cgroup, AClaimStandsForAProcessThatCanOpenNoFile) {
  for (const char* file : {"cgroup.kill", "memory.force_empty"}) {
    const Path path = Path(testing::TempDir()) / fmt::format("claimed-{}", ::getpid());
    make_fake_cgroup(path);
    ASSERT_TRUE(write_file(path / file, ""));
    EXPECT_FALSE(Cgroup::is_claimed(path));
    const Result<Fd> claim = Cgroup::open(path)->claim();
    ASSERT_TRUE(claim);

    const pid_t child = ::fork();
    if (child == 0) {
      const rlimit none{};
      ::setrlimit(RLIMIT_NOFILE, &none);
      ::_exit(Cgroup::is_claimed(path) ? 0 : 1);
    }
    int status = -1;
    ::waitpid(child, &status, 0);

    EXPECT_EQ(status, 0) << file;
    std::filesystem::remove_all(path);
    EXPECT_FALSE(Cgroup::is_claimed(path));
  }
}

}  // namespace
}  // namespace spillway
