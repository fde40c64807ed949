#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <cstring>
#include <future>

#include "block/kernel_device.h"

namespace spillway::block {
namespace {

constexpr uint64_t kLoopDiskSize = 64 * kMiB;

class MemoryDisk final : public Device {
 public:
  uint64_t size() const override { return contents.size(); }

  void submit(Request request) override {
    if (request.operation == Operation::kWrite && out_of_room) {
      waiting.push_back(std::move(request));
      return;
    }
    char* const place = &contents[request.offset];
    if (request.operation == Operation::kRead) {
      std::memcpy(request.data, place, request.length);
    } else if (request.operation == Operation::kWrite) {
      std::memcpy(place, request.data, request.length);
    } else {
      std::memset(place, 0, request.length);
      discarded += request.length;
    }
    request.done(lost_at < request.offset || lost_at >= request.offset + request.length);
  }

  void make_room() {
    out_of_room = false;
    for (Request& request : std::exchange(waiting, {})) {
      submit(std::move(request));
    }
  }

  std::string contents = std::string(kLoopDiskSize, 'x');
  uint64_t discarded = 0;
  uint64_t lost_at = kLoopDiskSize;
  bool out_of_room = false;
  std::vector<Request> waiting;
};

// Only other processes use the device, so a test that crashes leaves nobody waiting for good.
class LoopDeviceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (::access("/dev/loop-control", W_OK) != 0 || ::access("/dev/fuse", W_OK) != 0) {
      GTEST_SKIP() << "needs root, loop devices and FUSE";
    }
    ASSERT_NE(::mkdtemp(folder_.data()), nullptr);
    auto created = KernelDevice::create(folder_, kLoopDiskSize, Transport::kLoop);
    ASSERT_TRUE(created) << created.error().message;
    kernel_ = *std::move(created);
    EXPECT_EQ(kernel_->node(), "");
    hand_over();
  }

  void TearDown() override {
    if (kernel_) {
      kernel_.reset();
      EXPECT_TRUE((*KernelDevice::open(folder_, Fd()))->remove());
      EXPECT_EQ(::rmdir(folder_.c_str()), 0);
    }
  }

  void hand_over() {
    kernel_ =
        *KernelDevice::open(folder_, Fd(::fcntl(kernel_->kept_descriptor(), F_DUPFD_CLOEXEC, 0)));
    disk_.waiting.clear();
    ASSERT_TRUE(kernel_->serve(*loop_, disk_));
    ASSERT_TRUE(
        succeeds(begin([this] { return static_cast<bool>(kernel_->start(kMaxRequestBytes)); })));
  }

  std::shared_future<bool> begin(std::function<bool()> work) {
    return running_.emplace_back(std::async(std::launch::async, std::move(work)));
  }

  // $D is the device.
  std::shared_future<bool> shell(const std::string& command) {
    return begin([line = fmt::format("D={}; {}", kernel_->node().string(), command)] {
      return std::system(line.c_str()) == 0;
    });
  }

  bool serve_until(const std::function<bool()>& condition, Duration limit = 30s) {
    for (const Instant end = monotonic_now() + limit; !condition() && monotonic_now() < end;) {
      loop_->turn(1ms);
    }
    return condition();
  }

  bool succeeds(const std::shared_future<bool>& work) {
    return serve_until([&] { return work.wait_for(0s) == std::future_status::ready; }) &&
           work.get();
  }

  std::string folder_ = testing::TempDir() + "spillway-loop-XXXXXX";
  std::unique_ptr<EventLoop> loop_ = *EventLoop::create();
  MemoryDisk disk_;
  std::unique_ptr<KernelDevice> kernel_;
  std::vector<std::shared_future<bool>> running_;  // Waited for once the device has gone.
};

TEST_F(LoopDeviceTest, WritesReadsAndDiscardsReachTheDisk) {
  EXPECT_TRUE(succeeds(
      shell("seq 999999 | dd of=$D bs=1M count=4 iflag=fullblock oflag=direct status=none")));
  EXPECT_TRUE(disk_.contents.starts_with("1\n2\n3\n"));
  EXPECT_TRUE(succeeds(shell("seq 999999 | cmp -n 4M - $D")));
  EXPECT_TRUE(succeeds(shell("blkdiscard -f -o 4096 -l 2M $D")));
  EXPECT_EQ(disk_.discarded, 2 * kMiB);
  EXPECT_EQ(disk_.contents.find('\0'), kPageSize);
}

// As under systemd's Group=.
class LoopDeviceOfAnotherGroup : public LoopDeviceTest {
 protected:
  static constexpr gid_t kGroup = 61000;

  LoopDeviceOfAnotherGroup() { std::ignore = ::setgid(kGroup); }
  ~LoopDeviceOfAnotherGroup() override {
    std::ignore = ::setgid(usual_group_);
    ::prctl(PR_SET_DUMPABLE, 1);  // A change of group clears that, and later tests need it.
  }

  const gid_t usual_group_ = ::getgid();
};

TEST_F(LoopDeviceOfAnotherGroup, CanBeRead) {
  ASSERT_EQ(::getgid(), kGroup);
  EXPECT_TRUE(succeeds(shell("dd if=$D bs=4k count=1 iflag=direct status=none | grep -q x")));
}

TEST_F(LoopDeviceTest, TheNextServerGetsWhatWasNotAnswered) {
  disk_.out_of_room = true;
  const auto write = shell("dd if=/dev/zero of=$D bs=1M count=1 oflag=direct status=none");
  ASSERT_TRUE(serve_until([&] { return disk_.waiting.size() > 1; }));
  hand_over();
  disk_.make_room();
  EXPECT_TRUE(succeeds(write));
  EXPECT_EQ(disk_.contents.find('x'), kMiB);
}

// Through the page cache, because the kernel treats writeback as it does swap.
TEST_F(LoopDeviceTest, ReadsAndDiscardsPassAFloodOfWritesThatWaitForRoom) {
  disk_.out_of_room = true;
  const auto flood = shell("dd if=/dev/zero of=$D bs=1M count=40 conv=fsync status=none");
  ASSERT_TRUE(serve_until([&] { return !disk_.waiting.empty(); }));
  serve_until([] { return false; }, 1s);
  EXPECT_TRUE(
      succeeds(shell("dd if=$D bs=1M skip=50 count=1 iflag=direct status=none | grep -q x")));
  EXPECT_TRUE(succeeds(shell("blkdiscard -f -o 50M -l 2M $D")));
  disk_.make_room();
  EXPECT_TRUE(succeeds(flood));
}

TEST_F(LoopDeviceTest, ALostPageSparesTheReadsThatWereMergedInFrontOfIt) {
  disk_.lost_at = 5 * kPageSize;
  ASSERT_TRUE(
      succeeds(begin([this] { return static_cast<bool>(set_merging(kernel_->node(), true)); })));
  // Eight reads in one system call, of which five must succeed.
  EXPECT_TRUE(succeeds(shell(
      "fio --name=merged --filename=$D --direct=1 --ioengine=libaio --bs=4k --size=32k --iodepth=8 "
      "--iodepth_batch=8 --continue_on_error=read 2>&1 | grep -q 'errors *: total=[123],'")));
  EXPECT_TRUE(succeeds(shell("! dd if=$D of=/dev/null bs=32k count=1 iflag=direct 2>/dev/null")));
  EXPECT_TRUE(
      succeeds(shell("dd if=$D bs=4k skip=6 count=1 iflag=direct status=none | grep -q x")));
}

TEST_F(LoopDeviceTest, AnotherProcessCanFailTheWaitingRequests) {
  disk_.out_of_room = true;
  const auto write = shell("! dd if=/dev/zero of=$D bs=4k count=1 oflag=direct 2>/dev/null");
  ASSERT_TRUE(serve_until([&] { return !disk_.waiting.empty(); }));
  const auto other = *KernelDevice::open(folder_, Fd());
  EXPECT_FALSE(other->serve(*loop_, disk_));
  EXPECT_TRUE(other->fail_requests());
  EXPECT_TRUE(succeeds(write));
}

}  // namespace
}  // namespace spillway::block
