#include "block/block_device.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/size.h"
#include "sim/world/machine.h"
#include "support/shuffled_store.h"

namespace spillway::block {
namespace {

using Bytes = std::vector<std::byte>;

class BlockDeviceTest : public testing::Test {
 protected:
  static constexpr uint64_t kSize = 200 * kPageSize + 100;

  struct Call {
    Bytes data;
    std::optional<bool> ok;
  };

  Call& submit(Operation operation, uint64_t offset, Bytes data) {
    Call& call = calls_.emplace_back(Call{std::move(data)});
    device_.submit(
        {operation, offset, call.data.size(), call.data.data(), [&](bool ok) { call.ok = ok; }});
    return call;
  }

  bool complete_one() {
    world_.run_for(1us);
    return store_.complete_one();
  }

  void complete_all() {
    while (complete_one()) {
    }
  }

  sim::World world_{0};
  sim::Machine machine_{world_, 0};
  ShuffledStore store_;
  BlockDevice device_{machine_, store_, kSize, BlockDevice::Unwritten::kZeros};
  std::deque<Call> calls_;
};

TEST_F(BlockDeviceTest, ASparseReadTakesNoMoreOfTheStoresQueueThanADenseOne) {
  Bytes expected(kMaxBatchPages * kPageSize);
  for (size_t page = 1; page < kMaxBatchPages; page += 2) {
    const Bytes data(kPageSize, static_cast<std::byte>(page));
    std::ranges::copy(data, &expected[page * kPageSize]);
    submit(Operation::kWrite, page * kPageSize, data);
    ASSERT_TRUE(complete_one());
  }
  const Call& read = submit(Operation::kRead, 0, Bytes(expected.size(), std::byte{0xff}));
  ASSERT_TRUE(complete_one());
  EXPECT_EQ(read.ok, true);
  EXPECT_TRUE(read.data == expected);
}

TEST_F(BlockDeviceTest, OverlappingRequestsActAsIfDoneInOrder) {
  std::mt19937 random(2);
  Bytes model(kSize);
  std::vector<Bytes> expected;
  for (int i = 0; i < 2000; ++i) {
    const auto operation = static_cast<Operation>(random() % 3);
    const uint64_t unit = random() % 2 == 0 ? 1 : kPageSize;
    const uint64_t offset = round_down(random() % kSize, unit);
    const uint64_t longest = std::min(kSize - offset, (random() % 9 == 0 ? 150 : 3) * kPageSize);
    const uint64_t length = round_down(random() % (longest + 1), unit);
    const auto filling = static_cast<std::byte>(operation == Operation::kDiscard ? 0 : i | 1);
    const std::span range(model.data() + offset, length);
    if (operation != Operation::kRead) {
      std::ranges::fill(range, filling);
    }
    expected.emplace_back(range.begin(), range.end());
    submit(operation, offset, Bytes(length, filling));
    while (random() % 5 < 3 && complete_one()) {
    }
  }
  complete_all();
  for (size_t i = 0; i < calls_.size(); ++i) {
    ASSERT_EQ(calls_[i].ok, true) << "request " << i;
    ASSERT_TRUE(calls_[i].data == expected[i]) << "request " << i;
  }
}

TEST_F(BlockDeviceTest, ALostPageFailsReadsAndPartialWritesButCanBeReplaced) {
  submit(Operation::kWrite, 0, Bytes(2 * kPageSize));
  complete_all();
  store_.lost.insert(PageNumber{1});
  const Call& spared = submit(Operation::kRead, 0, Bytes(kPageSize));
  const Call& read = submit(Operation::kRead, 0, Bytes(kPageSize + 1));
  const Call& partial = submit(Operation::kWrite, kPageSize, Bytes(512));
  const Call& whole = submit(Operation::kWrite, kPageSize, Bytes(kPageSize));
  complete_all();
  EXPECT_EQ(spared.ok, true);
  EXPECT_EQ(read.ok, false);
  EXPECT_EQ(partial.ok, false);
  EXPECT_EQ(whole.ok, true);
}

TEST_F(BlockDeviceTest, ForSwapAPageThatHoldsNothingFailsItsReads) {
  BlockDevice swap(machine_, store_, kSize, BlockDevice::Unwritten::kError);
  const auto succeeds = [&](Operation operation, uint64_t offset, uint64_t length) {
    Bytes data(length);
    bool succeeded = false;
    swap.submit({operation, offset, length, data.data(), [&](bool ok) { succeeded = ok; }});
    complete_all();
    return succeeded;
  };
  EXPECT_FALSE(succeeds(Operation::kRead, 0, kPageSize));
  EXPECT_FALSE(succeeds(Operation::kWrite, 0, 512));
  EXPECT_TRUE(succeeds(Operation::kWrite, 0, kPageSize));
  EXPECT_TRUE(succeeds(Operation::kRead, 0, kPageSize));
  EXPECT_FALSE(succeeds(Operation::kRead, 0, 2 * kPageSize));
  EXPECT_TRUE(succeeds(Operation::kDiscard, 0, 2 * kPageSize + 1));
  EXPECT_FALSE(succeeds(Operation::kRead, 0, 512));
}

TEST_F(BlockDeviceTest, WritesPauseForAReadButNotForLong) {
  constexpr uint64_t kSlice = 128 * kKiB;
  submit(Operation::kWrite, 0, Bytes(kPageSize));
  complete_all();
  world_.run_for(1s);
  for (uint64_t slice = 1; slice <= 4; ++slice) {
    submit(Operation::kWrite, slice * kSlice, Bytes(kSlice));
  }
  submit(Operation::kRead, 0, Bytes(kPageSize));
  world_.run_for(WritePacer::kLongestPause / 2);
  EXPECT_EQ(store_.batches(), 2);
  world_.run_for(WritePacer::kLongestPause);
  EXPECT_EQ(store_.batches(), 5);
}

TEST_F(BlockDeviceTest, SmallWritesGatherWhileOneIsInFlightButNotForLong) {
  for (uint64_t page = 0; page < 3; ++page) {
    submit(Operation::kWrite, page * kPageSize, Bytes(kPageSize));
    world_.run_for(WritePacer::kLongestPause / 4);
    EXPECT_EQ(store_.batches(), 1);
  }
  world_.run_for(WritePacer::kLongestPause / 2);
  EXPECT_EQ(store_.batches(), 3);
}

TEST_F(BlockDeviceTest, ReadsPassWritesThatWaitForRoom) {
  submit(Operation::kWrite, 0, Bytes(kPageSize));
  complete_all();
  store_.out_of_room = true;
  const Call& write = submit(Operation::kWrite, kPageSize, Bytes(kPageSize));
  world_.run_for(1s);  // Until the store has turned it down.
  const Call& read = submit(Operation::kRead, 0, Bytes(kPageSize));
  complete_all();
  EXPECT_EQ(write.ok, std::nullopt);
  EXPECT_EQ(read.ok, true);
}

}  // namespace
}  // namespace spillway::block
