#include "pager/spaces/fault_queue.h"

#include <gtest/gtest.h>

#include "base/size.h"

namespace spillway::pager {
namespace {

constexpr FaultQueue::Fault kFirst{kPageSize, 11};
constexpr FaultQueue::Fault kSecond{2 * kPageSize, 12};

TEST(FaultQueueTest, GivesAThreadsOwnFaultOrTheOldest) {
  FaultQueue fault_queue;
  fault_queue.put(kFirst);
  fault_queue.put(kSecond);
  EXPECT_EQ(fault_queue.take(13), std::nullopt);
  EXPECT_EQ(fault_queue.take(kSecond.thread), kSecond);
  EXPECT_EQ(fault_queue.take(FaultQueue::kAnyThread), kFirst);
  EXPECT_TRUE(fault_queue.empty());
}

TEST(FaultQueueTest, KeepsOneServerComingForEachFault) {
  FaultQueue fault_queue;
  fault_queue.put(kFirst);
  EXPECT_EQ(fault_queue.announce(), 1);
  EXPECT_EQ(fault_queue.announce(), 0);
  fault_queue.take(kFirst.thread);
  fault_queue.put(kSecond);
  EXPECT_EQ(fault_queue.announce(), 0);
  EXPECT_EQ(fault_queue.take_after_wakeup(), kSecond);
  fault_queue.put(kFirst);
  EXPECT_EQ(fault_queue.announce(), 1);
}

TEST(FaultQueueTest, HoldsAFaultOnceHoweverOftenItIsRaised) {
  FaultQueue fault_queue;
  fault_queue.put(kFirst);
  fault_queue.put(kFirst);
  EXPECT_EQ(fault_queue.take(kFirst.thread), kFirst);
  EXPECT_TRUE(fault_queue.empty());
}

TEST(FaultQueueTest, DropsAFaultOnlyWhileItIsBeingServed) {
  FaultQueue fault_queue;
  fault_queue.put(kFirst);
  fault_queue.suppress(kFirst);
  fault_queue.put(kFirst);
  EXPECT_TRUE(fault_queue.empty());
  fault_queue.withdraw(kFirst);
  fault_queue.put(kFirst);
  EXPECT_EQ(fault_queue.take(kFirst.thread), kFirst);
}

}  // namespace
}  // namespace spillway::pager
