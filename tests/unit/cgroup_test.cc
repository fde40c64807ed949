#include "container/cgroups/cgroup.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <functional>

#include "container/cgroups/oom_shield.h"
#include "container/procfs.h"
#include "support/fake_cgroup.h"

namespace spillway {
namespace {

TEST(Cgroup, AHandleDoesNotFreezeALaterCgroupAtItsPath) {
  const Path parent = Path(testing::TempDir()) / fmt::format("cgroups-{}", ::getpid());
  make_fake_cgroup(parent / "container");
  const Result<Cgroup> earlier = Cgroup::open(parent / "container");
  std::filesystem::rename(parent / "container", parent / "ended");
  make_fake_cgroup(parent / "container");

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
  make_fake_cgroup(path);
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

// It needs CAP_SYS_RESOURCE and no sanitizer, so swap/test_container_units.py runs it.
TEST(OomShield, DISABLED_NorDoesOneThatOutlivesAnotherInTheSameMemory) {
  const Path path = Path(testing::TempDir()) / fmt::format("sharers-{}", ::getpid());
  make_fake_cgroup(path);
  const Result<Cgroup> cgroup = Cgroup::open(path);
  const std::string usual = read_file("/proc/self/oom_score_adj").value_or("");
  alignas(16) static std::array<std::array<char, 65536>, 2> stacks;
  const auto start_on = [](auto& stack) {
    const auto wait = [](void*) { return static_cast<int>(::syscall(SYS_poll, 0, 0, 60'000)); };
    return ::clone(wait, stack.data() + stack.size(), CLONE_VM | SIGCHLD, nullptr);
  };
  const pid_t first = start_on(stacks[0]);
  const pid_t second = start_on(stacks[1]);
  ASSERT_TRUE(first > 0 && second > 0);
  EXPECT_TRUE(write_file(path / "cgroup.procs", fmt::format("{}\n{}\n", first, second)));
  {
    const OomShield shield(*cgroup);
    EXPECT_TRUE(write_file(path / "cgroup.procs", fmt::format("{}\n", second)));
  }

  EXPECT_EQ(read_file(proc_path(second, "oom_score_adj")).value_or(""), usual);
  for (const pid_t child : {first, second}) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }
  std::filesystem::remove_all(path);
}

// The score that a child ends with, whose fork was under way while the scores were put back.
std::string score_of_a_late_heir(const std::function<void(OomShield&, Instant lowered_at)>& then) {
  const Path path = Path(testing::TempDir()) / fmt::format("lowered-{}", ::getpid());
  make_fake_cgroup(path);
  const Result<Cgroup> cgroup = Cgroup::open(path);
  const pid_t first = child_with_score("1000");
  const pid_t heir = child_with_score("999");
  EXPECT_TRUE(write_file(path / "cgroup.procs", fmt::format("{}\n", first)));
  OomShield shield(*cgroup);
  const Instant lowered_at = monotonic_now();
  shield.lower(lowered_at);
  EXPECT_TRUE(write_file(path / "cgroup.procs", fmt::format("{}\n{}\n", first, heir)));

  then(shield, lowered_at);

  std::string score = read_file(proc_path(heir, "oom_score_adj")).value_or("");
  for (const pid_t child : {first, heir}) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }
  std::filesystem::remove_all(path);
  return score;
}

TEST(OomShield, NorDoesOneThatTurnsUpJustAfterItWasLowered) {
  const auto look_again = [](OomShield& shield, Instant then) { shield.lower(then + 500ms); };
  EXPECT_EQ(score_of_a_late_heir(look_again), "1000\n");
}

TEST(OomShield, NorOneThatTurnsUpJustBeforeItIsRaisedAgain) {
  const auto raise_again = [](OomShield& shield, Instant then) {
    shield.extend();
    shield.lower(then + 10s);
  };
  EXPECT_EQ(score_of_a_late_heir(raise_again), "1000\n");
}

// Bug 325. swap/test_container_units.py runs it as an expected failure.
TEST(OomShield, DISABLED_NorOneThatTurnsUpMuchLater) {
  const auto look_again = [](OomShield& shield, Instant then) { shield.lower(then + 10s); };
  EXPECT_EQ(score_of_a_late_heir(look_again), "1000\n");
}

}  // namespace
}  // namespace spillway
