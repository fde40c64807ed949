#include "swap/write_gate.h"

#include <gtest/gtest.h>

#include "base/size.h"
#include "sim/world/machine.h"
#include "support/shuffled_store.h"

namespace spillway::swap {
namespace {

class WriteGateTest : public testing::Test {
 protected:
  void write_pages(int count) {
    for (int i = 0; i < count; ++i) {
      gate.submit({block::Operation::kWrite, next_page++ * kPageSize, kPageSize, page.data(),
                   [this](bool ok) { ++(ok ? written : failed); }});
    }
    run_for(1ms);
  }

  void run_for(Duration time) {
    for (; time > 0s; time -= 1ms) {
      gate.advance();
      world.run_for(1ms);
    }
  }

  sim::World world{0};
  sim::Machine machine{world, 0};
  block::ShuffledStore store;
  block::BlockDevice pages{machine, store, kGiB, block::BlockDevice::Unwritten::kError};
  WriteTerms terms;
  WriteGate gate{machine, pages, pages, terms};
  std::array<std::byte, kPageSize> page{};
  uint64_t next_page = 0;
  int written = 0;
  int failed = 0;
};

TEST_F(WriteGateTest, SlowWritesKeepToTheWindowAndDoNotFail) {
  terms.window = 2 * kPageSize;
  terms.patience = 1s;
  write_pages(10);
  while (store.complete_one()) {
    run_for(900ms);
    EXPECT_LE(pages.pending_write_bytes(), 2 * kPageSize);
  }
  EXPECT_EQ(written, 10);
  EXPECT_EQ(terms.written_bytes, 10 * kPageSize);
  EXPECT_EQ(terms.areas_writing, 0);
}

// Bugs 829 and 830.
TEST_F(WriteGateTest, WritesThatAreOnlyLateGiveWayToAnEnding) {
  write_pages(10);
  run_for(900ms);
  EXPECT_FALSE(terms.have_stood_still);
  run_for(10s);
  EXPECT_TRUE(terms.have_stood_still);
  write_pages(1);
  EXPECT_EQ(failed, 0);
  terms.an_ending_is_stuck = true;
  run_for(100ms);
  write_pages(1);
  EXPECT_GT(failed, 0);
  while (store.complete_one()) {
    run_for(1ms);
  }
}

TEST_F(WriteGateTest, StuckWritesFailOnlyOnceThePatienceHasRunOut) {
  store.out_of_room = true;
  terms.window = 2 * kPageSize;
  write_pages(10);
  run_for(1min);
  EXPECT_EQ(failed, 0);
  EXPECT_EQ(terms.areas_writing, 1);

  terms.patience = 1s;
  run_for(100ms);
  write_pages(1);
  EXPECT_EQ(failed, 11);
  EXPECT_EQ(terms.written_bytes, 0);

  store.out_of_room = false;
  run_for(1s);
  write_pages(1);
  ASSERT_TRUE(store.complete_one());
  EXPECT_EQ(written, 1);
}

}  // namespace
}  // namespace spillway::swap
