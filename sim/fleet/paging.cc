#include "sim/fleet/paging.h"

#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

constexpr Duration kPagingTime = 4s;
constexpr Duration kCutTime = 10s;
constexpr uint32_t kPagesPerSample = 16;
constexpr size_t kHostsPerStalling = 50;
constexpr Duration kStall = 20ms;

double share_with_a_copy_in_own_rack(Cluster& cluster) {
  uint64_t all = 0;
  uint64_t near = 0;
  for (const Resident* container : cluster.running()) {
    const auto is_near = [&](const Address& donor) {
      return cluster.host_at(donor).rack == container->host.rack;
    };
    for (const StripePlacement& stripe : container->volume().placement()) {
      all += stripe.stored_bytes;
      near += std::ranges::any_of(stripe.donors, is_near) ? stripe.stored_bytes : 0;
    }
  }
  return gigabytes(near) / gigabytes(all);
}

void stall_until(Machine& machine, Instant end) {
  machine.resume();
  World& world = machine.world();
  if (world.now() + kStall < end) {
    world.after(kStall / 100, [&machine] { machine.pause(); });
    world.after(kStall, [&machine, end] { stall_until(machine, end); });
  }
}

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
  uint64_t slow = 0;
  for (const Resident* container : fleet.cluster().running()) {
    slow += container->volume().stats().slow_donors;
  }
  const FleetOptions& options = fleet.options();
  const auto rate = [](uint64_t bytes) { return gigabytes(bytes) * 1e9 / (kPagingTime / 1.0s); };
  const double needed =
      gigabytes(totals.stored_bytes) * options.protection.width() / options.protection.data;
  return {{"mb_out_a_container_a_second", rate(paged.bytes_out) / 1e6 / options.containers},
          {"mb_in_a_container_a_second", rate(paged.bytes_in) / 1e6 / options.containers},
          {"links_judged_slow", slow},
          {"uplinks_used", rate(uplink_bytes) / fleet.links().uplink_rate()},
          {"with_a_copy_in_own_rack", share_with_a_copy_in_own_rack(fleet.cluster())},
          {"lent_over_needed", gigabytes(lent) / needed}};
}

Figures cut_off_rack(Fleet& fleet) {
  Cluster& cluster = fleet.cluster();
  const size_t rack = cluster.random_host().rack;
  fleet.world().separates = [&](const Machine& from, const Machine& to) {
    return (cluster.host_of(from).rack == rack) != (cluster.host_of(to).rack == rack);
  };
  fleet.run_for(kCutTime / 2);
  uint64_t asked = 0;
  const auto read = std::make_shared<uint64_t>();  // The rest are read after this returns.
  for (Resident* container : cluster.running()) {
    for (uint32_t page = 0; container->host.rack == rack && page < container->page_count();
         page += kPagesPerSample) {
      if (container->holds(PageNumber{page})) {
        CHECK(container->page_in(page_range(page, 1), [read] { ++*read; }));
        ++asked;
      }
    }
  }
  fleet.run_for(kCutTime / 2);
  fleet.world().separates = nullptr;
  return {{"pages_asked_for", asked}, {"pages_read", *read}};
}

Figures stall_donors(Fleet& fleet) {
  const Instant end = fleet.world().now() + 3 * kPagingTime;
  for (Host& host : fleet.cluster().hosts()) {
    if (host.index < fleet.options().hosts / kHostsPerStalling) {
      stall_until(host.machine, end);
    }
  }
  fleet.run_for(kPagingTime);
  Figures figures = measure_paging(fleet);
  fleet.run_for(end - fleet.world().now());
  return figures;
}

}  // namespace spillway::sim
