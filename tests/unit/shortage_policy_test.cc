#include "swap/shortage_policy.h"

#include <gmock/gmock.h>

#include "base/size.h"

namespace spillway::swap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ShortagePolicyTest : public testing::Test {
 protected:
  // Gives the kills. The counters grow by the given amounts every 100 ms.
  std::vector<Kill> run_for(Duration time, uint64_t stalls, uint64_t paged_bytes = 0,
                            uint64_t reclaimed_bytes = 0) {
    std::vector<Kill> kills;
    for (const Instant end = host.now + time; host.now < end; host.now += 100ms) {
      host.allocation_stalls += stalls;
      host.paged_bytes += paged_bytes;
      host.reclaimed_bytes += reclaimed_bytes;
      response = policy.respond(host);
      if (response.kill != Kill::kNobody) {
        kills.push_back(response.kill);
      }
    }
    return kills;
  }

  ShortagePolicy policy;
  HostReading host{.now = Instant(1h), .total_bytes = 256 * kGiB, .available_bytes = 20 * kMiB};
  ShortageResponse response;
};

TEST_F(ShortagePolicyTest, PageOutsMayWaitForEverWhileTheHostHasMemory) {
  host.available_bytes = 10 * kGiB;
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(1min, 0), IsEmpty());
  EXPECT_EQ(response.write_patience, Duration::max());
  EXPECT_GT(response.write_window, 100 * kMiB);
}

TEST_F(ShortagePolicyTest, AFullHostThatIsIdleOrSwapsWellLosesNobody) {
  EXPECT_THAT(run_for(1min, 0), IsEmpty());
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(1min, 10, kMiB), IsEmpty());
  EXPECT_LT(response.write_window, kMiB);
}

TEST_F(ShortagePolicyTest, ATrickleOfPagesDoesNotPutOffAKill) {
  EXPECT_THAT(run_for(3s, 1, kPageSize), IsEmpty());
  EXPECT_THAT(run_for(3s, 1, kPageSize), ElementsAre(Kill::kMostMemory));
}

TEST_F(ShortagePolicyTest, MappedFilesPutOffAKillOnlyWhileTheyAreReclaimed) {
  host.available_bytes = host.mapped_cache_bytes = 100 * kGiB;
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(1min, 1, 0, kMiB), IsEmpty());
  EXPECT_THAT(run_for(9s, 1), IsEmpty());
  EXPECT_LT(response.write_patience, 5s);
  EXPECT_THAT(run_for(2s, 1), ElementsAre(Kill::kMostMemory));
}

TEST_F(ShortagePolicyTest, PageOutsFailAfterAKillAndForAWhileAfterTheShortage) {
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(3500ms, 1), ElementsAre(Kill::kMostMemory));
  EXPECT_LT(response.write_patience, 1s);
  host.available_bytes = 100 * kGiB;
  EXPECT_THAT(run_for(8s, 0), IsEmpty());
  EXPECT_LT(response.write_patience, 5s);
  run_for(8s, 0);
  EXPECT_EQ(response.write_patience, Duration::max());
}

TEST_F(ShortagePolicyTest, TheKernelsOwnKillIsGivenTime) {
  run_for(2500ms, 1);
  ++host.kernel_kills;
  EXPECT_THAT(run_for(2500ms, 1), IsEmpty());
}

TEST_F(ShortagePolicyTest, APauseIsNoStarvation) {
  host.page_outs_wait = true;
  run_for(1s, 1);
  host.now += 1min;
  EXPECT_THAT(run_for(1s, 1), IsEmpty());
}

TEST_F(ShortagePolicyTest, AFloodIsKilledAsSoonAsReclaimFailsAndNotBefore) {
  host.socket_bytes = 100 * kGiB;
  host.available_bytes = 10 * kGiB;
  EXPECT_THAT(run_for(1min, 0), IsEmpty());
  host.available_bytes = 20 * kMiB;
  EXPECT_THAT(run_for(1min, 10, 0, kMiB), IsEmpty());
  EXPECT_THAT(run_for(1s, 10), ElementsAre(Kill::kMostInSockets));
}

TEST_F(ShortagePolicyTest, AFloodIsKilledIfReclaimWaitsForPageOutsThatCrawl) {
  host.socket_bytes = 10 * kGiB;
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(1min, 0), IsEmpty());
  EXPECT_THAT(run_for(1min, 10, 4 * kMiB, 4 * kMiB), IsEmpty());
  EXPECT_THAT(run_for(1s, 1, 128 * kKiB, 128 * kKiB), ElementsAre(Kill::kMostInSockets));
}

TEST_F(ShortagePolicyTest, AFloodIsKilledThoughTheCrawlKeepsALittleAvailable) {
  host.socket_bytes = 10 * kGiB;
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(300ms, 1), IsEmpty());
  host.available_bytes = 300 * kMiB;
  EXPECT_THAT(run_for(1s, 1), ElementsAre(Kill::kMostInSockets));
}

// Bugs 820 and 821.
TEST_F(ShortagePolicyTest, ReclaimThatNeedsNoPageOutIsProgress) {
  EXPECT_THAT(run_for(1min, 10, 0, kMiB), IsEmpty());
}

// Bug 822.
TEST_F(ShortagePolicyTest, PageOutsThatWaitOnAFullHostAtRestFailAndCostNobody) {
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(1min, 0), IsEmpty());
  EXPECT_LT(response.write_patience, 5s);
  for (int round = 0; round < 100; ++round) {
    EXPECT_THAT(run_for(100ms, 1, 0, 128 * kKiB), IsEmpty());
    EXPECT_THAT(run_for(5s, 0), IsEmpty());
  }
}

TEST_F(ShortagePolicyTest, ReclaimThatWaitsForTheDeviceBetweenItsAttemptsIsFailing) {
  host.page_outs_wait = true;
  EXPECT_THAT(run_for(500ms, 10), IsEmpty());
  EXPECT_THAT(run_for(4s, 0), IsEmpty());
  EXPECT_THAT(run_for(500ms, 10), ElementsAre(Kill::kMostMemory));
}

}  // namespace
}  // namespace spillway::swap
