#include "agent/local_loans.h"

#include <gtest/gtest.h>

#include "os/event_loop.h"

namespace spillway {
namespace {

class LocalLoansTest : public testing::Test {
 protected:
  // In MiB.
  void report(size_t container, uint64_t wanted, uint64_t held) {
    loans_.note(LocalLoans::Id{container}, "container", {wanted * kMiB, held * kMiB, held * kMiB},
                [this, container](uint64_t bytes) { granted_[container] = bytes / kMiB; });
    loop_->turn(0s);
  }

  std::unique_ptr<EventLoop> loop_ = *EventLoop::create();
  LocalLoans loans_{*loop_, {.limit = 8 * kGiB, .return_rate = 1000 * kMiB}};
  std::vector<uint64_t> granted_ = {0, 0, 0};
};

TEST_F(LocalLoansTest, NoMoreIsLentThanCanComeBackInTime) {
  loans_.set_affordable(8 * kGiB);
  report(0, 4000, 0);
  EXPECT_EQ(granted_[0], 1500U);
}

TEST_F(LocalLoansTest, MemoryIsLentAgainOnlyOnceItIsBack) {
  loans_.set_affordable(900 * kMiB);
  report(0, 2000, 0);
  report(1, 2000, 0);
  report(2, 100, 0);
  EXPECT_EQ(granted_, (std::vector<uint64_t>{400, 0, 0}));
  report(0, 2000, 400);
  EXPECT_EQ(granted_, (std::vector<uint64_t>{400, 400, 100}));
}

}  // namespace
}  // namespace spillway
