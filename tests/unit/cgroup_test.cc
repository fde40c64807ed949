#include "container/cgroups/cgroup.h"

#include <gtest/gtest.h>
#include <sched.h>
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

}  // namespace
}  // namespace spillway
