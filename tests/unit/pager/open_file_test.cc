#include "pager/process/tracing/open_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "os/file.h"

namespace spillway {
namespace {

// By a node of its own, since a container may have none, and without opening the device.
std::optional<OpenFile> memory_device(unsigned minor) {
  const Path node = testing::TempDir() + "spillway-device-" + std::to_string(::getpid());
  ::mknod(node.c_str(), S_IFCHR, makedev(1, minor));
  const Fd file = open_or_nothing(node, O_PATH);
  ::unlink(node.c_str());
  return file ? OpenFile::of(::gettid(), file.get()) : std::nullopt;
}

TEST(OpenFile, TheKernelsLogIsReadAndWrittenByRecords) {
  const auto urandom = memory_device(9);
  const auto kmsg = memory_device(11);
  if (!urandom || !kmsg) {
    GTEST_SKIP() << "it needs CAP_MKNOD and Linux 6.9";
  }
  EXPECT_TRUE(urandom->fills_every_read());
  EXPECT_TRUE(urandom->takes_every_write());
  EXPECT_FALSE(kmsg->fills_every_read());
  EXPECT_FALSE(kmsg->takes_every_write());
}

}  // namespace
}  // namespace spillway
