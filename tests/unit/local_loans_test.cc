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
                [this, container](const LoanGrant& grant) {
                  granted_[container] = grant.bytes / kMiB;
                  last_[container] = grant;
                });
    loop_->turn(0s);
  }

  std::unique_ptr<EventLoop> loop_ = *EventLoop::create();
  LocalLoans loans_{*loop_, {.limit = 8 * kGiB, .return_rate = 1000 * kMiB}};
  std::vector<uint64_t> granted_ = {0, 0, 0};
  std::array<LoanGrant, 3> last_;
};

TEST_F(LocalLoansTest, NoMoreIsLentThanCanComeBackInTime) {
  loans_.set_affordable(8 * kGiB);
  report(0, 4000, 0);
  EXPECT_EQ(granted_[0], 1400U);
}

TEST_F(LocalLoansTest, LoansShrinkAsSwapFills) {
  uint64_t room = 600 * kMiB;
  loans_.bound_by_swap([&room] { return room; });
  loans_.set_affordable(8 * kGiB);
  report(0, 4000, 0);
  EXPECT_EQ(granted_[0], 600U);
  room = 100 * kMiB;
  report(0, 4000, 600);
  EXPECT_EQ(granted_[0], 100U);
}

TEST_F(LocalLoansTest, TheHostsOwnDonorKeepsItsShareOfTheDisk) {
  loans_.set_affordable(8 * kGiB);
  loans_.note_donor(500 * kMiB, false);
  report(0, 4000, 0);
  EXPECT_EQ(granted_[0], 650U);
}

TEST_F(LocalLoansTest, DonorsGetOnlyTimeThatTheDiskCanSpare) {
  loans_.set_affordable(8 * kGiB);
  report(0, 400, 0);
  loans_.set_affordable(0);
  EXPECT_EQ(last_[0].time_for_donors, 500ms);
  loans_.set_affordable(8 * kGiB);
  report(0, 4000, 0);
  loans_.set_affordable(0);
  EXPECT_EQ(last_[0].time_for_donors, 0ms);
}

TEST_F(LocalLoansTest, ACallStaysOpenUntilAllHaveAnswered) {
  loans_.set_affordable(8 * kGiB);
  report(0, 100, 0);
  report(1, 100, 0);
  loans_.set_affordable(0);
  report(0, 100, 0);
  EXPECT_TRUE(last_[0].call_is_open);
  report(1, 100, 0);
  EXPECT_FALSE(last_[0].call_is_open || last_[1].call_is_open);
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

TEST_F(LocalLoansTest, TheLastPartOfAShareIsLentHoweverSmall) {
  loans_.set_affordable(800 * kMiB);
  report(0, 2000, 0);
  report(1, 2000, 0);
  report(0, 2000, 401);
  EXPECT_EQ(granted_[1], 399U);
  report(0, 2000, 400);
  EXPECT_EQ(granted_[1], 400U);
}

}  // namespace
}  // namespace spillway
