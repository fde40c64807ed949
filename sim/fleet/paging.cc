#include "sim/fleet/paging.h"

#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

constexpr Duration kPagingTime = 4s;

}  // namespace

Figures measure_paging(Fleet& fleet) {
  fleet.links().take_traffic();
  fleet.take_paging();
  fleet.run_for(kPagingTime);
  const Fleet::Paging paged = fleet.take_paging();
  uint64_t uplink_bytes = 0;
  for (const Links::Traffic& host : fleet.links().take_traffic()) {
    uplink_bytes += host.uplink_bytes;
  }
  const Fleet::Totals totals = fleet.step();
  uint64_t lent = 0;
  for (const Host& host : fleet.cluster().hosts()) {
    lent += host.donor->stats().lent_bytes;
  }
  const FleetOptions& options = fleet.options();
  const auto rate = [](uint64_t bytes) { return gigabytes(bytes) * 1e9 / (kPagingTime / 1.0s); };
  const double needed =
      gigabytes(totals.stored_bytes) * options.protection.width() / options.protection.data;
  return {{"mb_out_a_container_a_second", rate(paged.bytes_out) / 1e6 / options.containers},
          {"mb_in_a_container_a_second", rate(paged.bytes_in) / 1e6 / options.containers},
          {"uplinks_used", rate(uplink_bytes) / fleet.links().uplink_rate()},
          {"lent_over_needed", gigabytes(lent) / needed}};
}

}  // namespace spillway::sim
