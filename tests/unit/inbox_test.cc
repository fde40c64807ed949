#include "pager/spaces/inbox.h"

#include <gtest/gtest.h>

#include "base/size.h"

namespace spillway::pager {
namespace {

constexpr Inbox::Fault kFirst{kPageSize, 11};
constexpr Inbox::Fault kSecond{2 * kPageSize, 12};

TEST(InboxTest, GivesAThreadsOwnFaultOrTheOldest) {
  Inbox inbox;
  inbox.put(kFirst);
  inbox.put(kSecond);
  EXPECT_EQ(inbox.take(13), std::nullopt);
  EXPECT_EQ(inbox.take(kSecond.thread), kSecond);
  EXPECT_EQ(inbox.take(Inbox::kAnyThread), kFirst);
  EXPECT_TRUE(inbox.empty());
}

TEST(InboxTest, KeepsOneServerComingForEachFault) {
  Inbox inbox;
  inbox.put(kFirst);
  EXPECT_EQ(inbox.announce(), 1);
  EXPECT_EQ(inbox.announce(), 0);
  inbox.take(kFirst.thread);
  inbox.put(kSecond);
  EXPECT_EQ(inbox.announce(), 0);
  EXPECT_EQ(inbox.answer_summons(), kSecond);
  inbox.put(kFirst);
  EXPECT_EQ(inbox.announce(), 1);
}

TEST(InboxTest, HoldsAFaultOnceHoweverOftenItIsRaised) {
  Inbox inbox;
  inbox.put(kFirst);
  inbox.put(kFirst);
  EXPECT_EQ(inbox.take(kFirst.thread), kFirst);
  EXPECT_TRUE(inbox.empty());
}

TEST(InboxTest, DropsAFaultOnlyWhileItIsBeingServed) {
  Inbox inbox;
  inbox.put(kFirst);
  inbox.forestall(kFirst);
  inbox.put(kFirst);
  EXPECT_TRUE(inbox.empty());
  inbox.withdraw(kFirst);
  inbox.put(kFirst);
  EXPECT_EQ(inbox.take(kFirst.thread), kFirst);
}

}  // namespace
}  // namespace spillway::pager
