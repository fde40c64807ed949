#include "monitor/limit_writer.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "base/size.h"
#include "base/text.h"
#include "support/fake_cgroup.h"

namespace spillway {
namespace {

// A lease on the file keeps a writer waiting, as a reclaim does while the swap device stalls.
TEST(LimitWriter, NeverWaitsForALowerHoldThoughTheCgroupSeemsToFit) {
  const Path folder = Path(testing::TempDir()) / fmt::format("limit-writer-{}", ::getpid());
  make_fake_cgroup(folder);
  ASSERT_TRUE(write_file(folder / "memory.high", "max\n"));
  const Result<Cgroup> cgroup = Cgroup::open(folder);
  ASSERT_TRUE(cgroup);
  const Fd lease = open_or_nothing(folder / "memory.high", O_RDONLY);
  ASSERT_EQ(::fcntl(lease.get(), F_SETSIG, SIGURG), 0);  // It is ignored.
  ASSERT_EQ(::fcntl(lease.get(), F_SETLEASE, F_RDLCK), 0);

  monitor::LimitWriter writer(*cgroup);
  auto call = std::async(std::launch::async,
                         [&] { writer.set(64 * kMiB, monitor::LimitWriter::Pace::kAtOnce); });
  EXPECT_EQ(call.wait_for(30s), std::future_status::ready);
  EXPECT_TRUE(writer.is_busy());

  ::fcntl(lease.get(), F_SETLEASE, F_UNLCK);
  call.get();
  while (writer.is_busy()) {
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(writer.read(), 64 * kMiB);
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace spillway
