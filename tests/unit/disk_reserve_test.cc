// A donor keeps room for repairs also where its disk allows less than its offer.

#include <gtest/gtest.h>

#include "donor/ledger.h"
#include "support/test_cluster.h"

namespace spillway::disk_reserve_test {

TEST(DiskReserve, IsLeftToRepairs) {
  sim::World world(1);
  sim::Machine machine(world, 1);
  machine.disk().limit = 20 * kTestSlabSize;
  Ledger ledger(machine.environment(), {.slab_size = kTestSlabSize, .offer = kGiB}, [] {});
  Tenant& tenant = ledger.tenant({});
  const auto lease_all = [&](bool for_repair) {
    while (ledger.lease(tenant, static_cast<SlabId>(tenant.slabs.size() + 1), {kTestSlabSize},
                        for_repair) == Outcome::kOk) {
    }
    return tenant.slabs.size();
  };
  EXPECT_EQ(lease_all(/*for_repair=*/false), 18);
  EXPECT_EQ(lease_all(/*for_repair=*/true), 20);
}

}  // namespace spillway::disk_reserve_test
