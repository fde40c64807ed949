#include "container/cgroups/cgroup.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "container/cgroups/oom_shield.h"
#include "container/procfs.h"

namespace spillway {
namespace {

// Plain files will do for what is only read and written.
void make_cgroup(const Path& path) {
  ASSERT_TRUE(make_directories(path));
  for (const char* file :
       {"memory.current", "memory.stat", "memory.max", "memory.high", "cgroup.freeze"}) {
    ASSERT_TRUE(write_file(path / file, "0\n"));
  }
}

TEST(Cgroup, AHandleDoesNotFreezeALaterCgroupAtItsPath) {
  const Path parent = Path(testing::TempDir()) / fmt::format("cgroups-{}", ::getpid());
  make_cgroup(parent / "container");
  const Result<Cgroup> earlier = Cgroup::open(parent / "container");
  std::filesystem::rename(parent / "container", parent / "ended");
  make_cgroup(parent / "container");

  EXPECT_TRUE(earlier->set_frozen(true));

  EXPECT_TRUE(earlier->is_frozen());
  EXPECT_FALSE(Cgroup::open(parent / "container")->is_frozen());
  std::filesystem::remove_all(parent);
}

pid_t child_with_score(const char* score) {
  const pid_t child = ::fork();
  if (child == 0) {
    ::sleep(60);
    ::_exit(0);
  }
  EXPECT_TRUE(write_file(proc_path(child, "oom_score_adj"), score));
  return child;
}

// As if its parent had lowered its own score while it was immune, and then forked.
TEST(OomShield, ANewcomerKeepsNoScoreBelowTheUsualOne) {
  const Path path = Path(testing::TempDir()) / fmt::format("shielded-{}", ::getpid());
  make_cgroup(path);
  const Result<Cgroup> cgroup = Cgroup::open(path);
  const pid_t first = child_with_score("1000");
  const pid_t newcomer = child_with_score("999");
  EXPECT_TRUE(write_file(path / "cgroup.procs", fmt::format("{}\n", first)));
  {
    OomShield shield(*cgroup);
    EXPECT_TRUE(write_file(path / "cgroup.procs", fmt::format("{}\n{}\n", first, newcomer)));
    shield.extend();
  }

  EXPECT_EQ(read_file(proc_path(newcomer, "oom_score_adj")).value_or(""), "1000\n");
  for (const pid_t child : {first, newcomer}) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }
  std::filesystem::remove_all(path);
}

}  // namespace
}  // namespace spillway
