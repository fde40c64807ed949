#include "os/poll_governor.h"

#include <gtest/gtest.h>

#include <vector>

namespace spillway {
namespace {

// For how long it polls after requests that have come with these gaps, over and over.
Duration poll_after(const std::vector<Duration>& gaps, Waiter waiter = Waiter::kWholeProgram) {
  PollGovernor governor;
  Instant now = Instant() + 1h;
  for (int round = 0; round < 200; ++round) {
    for (const Duration gap : gaps) {
      governor.note_demand(now += gap, waiter);
    }
  }
  Duration polled{};
  while (governor.should_poll(now + polled)) {
    polled += 1us;
  }
  return polled;
}

TEST(PollGovernorTest, CatchesRequestsThatComeCloseTogether) {
  EXPECT_GT(poll_after({100us}), 100us);
  EXPECT_GT(poll_after({40us, 40us, 40us, 200us}), 40us);
}

TEST(PollGovernorTest, SleepsBetweenRequestsThatAreNotWorthWaitingFor) {
  EXPECT_EQ(poll_after({800us}), 0us);
  EXPECT_EQ(poll_after({10ms}), 0us);
}

TEST(PollGovernorTest, PollsLessForOneThreadOfMany) {
  EXPECT_EQ(poll_after({400us}, Waiter::kOneOfMany), 0us);
  EXPECT_GT(poll_after({200us}, Waiter::kOneOfMany), 200us);
}

TEST(PollGovernorTest, WaitsOnlyForTheRestOfABurst) {
  EXPECT_EQ(poll_after({50us, 50us, 5ms}), 60us);
}

TEST(PollGovernorTest, RestsWhenOthersWantTheCore) {
  PollGovernor governor;
  Instant now = Instant() + 1h;
  governor.note_empty_poll(now += 3ms, 3ms);
  governor.note_empty_poll(now += 3ms, 3ms);
  governor.expect_reply(now);
  EXPECT_FALSE(governor.should_poll(now));
  governor.expect_reply(now += 1s);
  EXPECT_TRUE(governor.should_poll(now));
}

TEST(PollGovernorTest, RestsWhenOthersOftenWantTheCoreBriefly) {
  const auto polls_after_turns_every = [](Duration period) {
    PollGovernor governor;
    Instant now = Instant() + 1h;
    for (const Instant end = now + 25ms; now < end;) {
      governor.note_empty_poll(now += period, 50us);
    }
    governor.expect_reply(now);
    return governor.should_poll(now);
  };
  EXPECT_TRUE(polls_after_turns_every(500us));
  EXPECT_FALSE(polls_after_turns_every(100us));
}

TEST(PollGovernorTest, PollsForASleepingDonorsReplyOnlyUntilItHasCome) {
  PollGovernor governor;
  const Instant sent = Instant() + 1h;
  governor.expect_reply(sent);
  EXPECT_TRUE(governor.should_poll(sent + 120us));
  governor.expect_no_reply();
  EXPECT_FALSE(governor.should_poll(sent + 120us));
}

TEST(PollGovernorTest, ARealTimeThreadRestsIfWorkComesOnlyOnceItHasLeftTheCore) {
  const auto polls_after_sleeps_of = [](Duration sleep) {
    PollGovernor governor;
    Instant now = Instant() + 1h;
    for (const Instant end = now + 20ms; now < end;) {
      governor.note_real_time_sleep(now += 200us + sleep, 200us, sleep);
    }
    governor.expect_reply(now);
    return governor.should_poll(now);
  };
  EXPECT_TRUE(polls_after_sleeps_of(200us));
  EXPECT_FALSE(polls_after_sleeps_of(20us));
}

TEST(PollGovernorTest, ARealTimeThreadRestsIfRepliesComeTooLateToPollFor) {
  PollGovernor governor;
  Instant now = Instant() + 1h;
  for (const Instant end = now + 20ms; now < end;) {
    governor.expect_reply(now);
    governor.note_real_time_sleep(now += 500us, 200us, 300us);
  }
  governor.expect_reply(now);
  EXPECT_FALSE(governor.should_poll(now));
}

}  // namespace
}  // namespace spillway
