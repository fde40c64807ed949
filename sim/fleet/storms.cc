#include "sim/fleet/storms.h"

#include <algorithm>
#include <set>

#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

constexpr Duration kCalmTime = 4s;
// An idle volume pings every 2 s, and gives a silent donor 3 s more.
constexpr Duration kTimeToNotice = 6s;
constexpr Duration kTimeToHear = 1ms;
constexpr Duration kLongestRepair = 5min;
constexpr Duration kReclaimPromise = 2s;
constexpr double kTenth = 0.1;
constexpr size_t kStormBorrowers = 500;
constexpr uint64_t kStormBytes = 40'000'000'000;

// Each donor's part of what is lent, over its part of what is offered.
Figures balance(Fleet& fleet) {
  std::vector<double> fullness;
  uint64_t lent = 0;
  uint64_t offered = 0;
  for (const Host& host : fleet.cluster().hosts()) {
    if (const DonorStats stats = host.donor ? host.donor->stats() : DonorStats();
        stats.offer_bytes > 0) {
      fullness.push_back(gigabytes(stats.lent_bytes) / gigabytes(stats.offer_bytes));
      lent += stats.lent_bytes;
      offered += stats.offer_bytes;
    }
  }
  std::ranges::sort(fullness);
  const double fair = gigabytes(lent) / gigabytes(offered);
  return {{"lent_gb", gigabytes(lent)},
          {"pool_used", fair},
          {"least_over_share", fullness.front() / fair},
          {"median_over_share", fullness[fullness.size() / 2] / fair},
          {"p99_over_share", fullness[fullness.size() * 99 / 100] / fair},
          {"most_over_share", fullness.back() / fair}};
}

Figures control_traffic(Fleet& fleet, Duration period) {
  const std::vector<Links::Traffic> traffic = fleet.links().take_traffic();
  double bytes = 0;
  double messages = 0;
  double most_bytes = 0;
  for (const Links::Traffic& host : traffic) {
    bytes += static_cast<double>(host.control_bytes);
    messages += static_cast<double>(host.control_messages);
    most_bytes = std::max(most_bytes, static_cast<double>(host.control_bytes));
  }
  const double seconds = period / 1.0s;
  const auto hosts = static_cast<double>(traffic.size());
  return {{"bytes_a_host_a_second", bytes / hosts / seconds},
          {"messages_a_host_a_second", messages / hosts / seconds},
          {"busiest_host_bytes_a_second", most_bytes / seconds}};
}

// Pages that are known to be lost stay degraded, and are not waited for.
Figures await_repair(Fleet& fleet, Instant struck) {
  uint64_t degraded_bytes = 0;  // A repair may be over before the first step is.
  fleet.world().run_for(kTimeToHear);
  for (const Resident* container : fleet.cluster().running()) {
    degraded_bytes += container->volume().stats().degraded_bytes;
  }
  Fleet::Totals worst = {.degraded_bytes = degraded_bytes};
  Instant whole_since = struck;
  Instant mostly_whole_since = struck;
  const World& world = fleet.world();
  for (bool whole = false; !whole || world.now() < struck + kTimeToNotice;) {
    const Fleet::Totals totals = fleet.step();
    const uint64_t repairable = totals.degraded_bytes - totals.lost_bytes;
    worst.degraded_bytes = std::max(worst.degraded_bytes, totals.degraded_bytes);
    worst.lost_bytes = std::max(worst.lost_bytes, totals.lost_bytes);
    worst.disk_bytes = std::max(worst.disk_bytes, totals.disk_bytes);
    whole_since = whole && repairable == 0 ? whole_since : world.now();
    mostly_whole_since = repairable > worst.degraded_bytes / 10 ? world.now() : mostly_whole_since;
    whole = repairable == 0 || world.now() > struck + kLongestRepair;
  }
  return {{"most_degraded_gb", gigabytes(worst.degraded_bytes)},
          {"lost_gb", gigabytes(worst.lost_bytes)},
          {"most_on_disk_gb", gigabytes(worst.disk_bytes)},
          {"seconds_until_nine_tenths_repaired", (mostly_whole_since - struck) / 1.0s},
          {"seconds_until_whole", (whole_since - struck) / 1.0s}};
}

Figures finish_herd(Fleet& fleet, Instant start) {
  Fleet::Totals totals;
  uint64_t most_on_disk = 0;
  do {
    totals = fleet.step();
    most_on_disk = std::max(most_on_disk, totals.disk_bytes);
  } while (!fleet.herd_has_spilled());
  const Duration took = fleet.world().now() - start;
  const Histogram& first = fleet.first_acknowledgements();
  return {{"stored_gb", gigabytes(totals.stored_bytes)},
          {"most_on_disk_gb", gigabytes(most_on_disk)},
          {"seconds", took / 1.0s},
          {"rerouted_writes", totals.rerouted_writes},
          {"first_acknowledgement_p50_ms", first.quantile(0.5) / 1.0ms},
          {"first_acknowledgement_p99_ms", first.quantile(0.99) / 1.0ms},
          {"balance", balance(fleet)},
          {"control", control_traffic(fleet, took)}};
}

Figures reclaim(Fleet& fleet, const std::vector<Host*>& hosts,
                const std::vector<Machine*>& paused) {
  const Instant start = fleet.world().now();
  std::vector<ReclaimReport> reports;
  std::ranges::for_each(paused, &Machine::pause);
  for (Host* host : hosts) {
    host->donor->reclaim(UINT64_MAX, [&](const ReclaimReport& done) { reports.push_back(done); });
  }
  fleet.world().run_until([&] { return reports.size() == hosts.size(); }, 2 * kReclaimPromise);
  CHECK(reports.size() == hosts.size());
  std::ranges::for_each(paused, &Machine::resume);
  ReclaimReport total;
  for (const ReclaimReport& report : reports) {
    total.freed_bytes += report.freed_bytes;
    total.parked_bytes += report.parked_bytes;
    total.overdue_bytes += report.overdue_bytes;
  }
  Figures figures = {{"donors", hosts.size()},
                     {"paused_borrowers", paused.size()},
                     {"freed_gb", gigabytes(total.freed_bytes)},
                     {"parked_gb", gigabytes(total.parked_bytes)},
                     {"overdue_gb", gigabytes(total.overdue_bytes)},
                     {"median_reclaim_seconds", reports[reports.size() / 2].took / 1.0s},
                     {"longest_reclaim_seconds", reports.back().took / 1.0s}};
  const auto has_all_back = [](const Host* host) {
    return host->donor->stats().overdue_bytes == 0;
  };
  if (total.overdue_bytes != 0) {
    while (!std::ranges::all_of(hosts, has_all_back) &&
           fleet.world().now() < start + kLongestRepair) {
      fleet.step();
    }
    figures["longest_reclaim_seconds"] = (fleet.world().now() - start) / 1.0s;
  }
  figures.update(await_repair(fleet, start));
  for (Host* host : hosts) {
    host->donor->set_offer(host->options.offer);
  }
  return figures;
}

// This donor, and as few others as a stripe needs: so it has a member of every stripe.
Candidates one_stripe_with(Fleet& fleet, const Host& donor, const Host& borrower) {
  const FleetOptions& options = fleet.options();
  const size_t count = std::min(options.protection.width(), options.racks - 1);
  auto list = std::make_shared<std::vector<Candidate>>(1, candidate_for(donor));
  for (std::set<size_t> racks = {donor.rack, borrower.rack}; list->size() < count;) {
    if (const Host& other = fleet.cluster().random_host(); racks.insert(other.rack).second) {
      list->push_back(candidate_for(other));
    }
  }
  return list;
}

Figures cut_power(Fleet& fleet, const std::function<bool(size_t rack)>& is_hit) {
  Cluster& cluster = fleet.cluster();
  std::vector<Host*> victims;
  for (Host& host : cluster.hosts()) {
    if (is_hit(host.rack)) {
      victims.push_back(&host);
    }
  }
  uint64_t held = 0;
  for (Host* host : victims) {
    held += host->donor->stats().lent_bytes;
    cluster.cut_power(*host);
  }
  Figures figures = {{"hosts", victims.size()}, {"they_held_gb", gigabytes(held)}};
  figures.update(await_repair(fleet, fleet.world().now()));
  for (Host* host : victims) {
    cluster.start_agent(*host);
  }
  return figures;
}

}  // namespace

Figures rack_loss(Fleet& fleet) {
  return cut_power(fleet,
                   [hit = fleet.cluster().random_host().rack](size_t rack) { return rack == hit; });
}

Figures zone_loss(Fleet& fleet) {
  const size_t zones = fleet.options().zones != 0 ? fleet.options().zones : 10;
  return cut_power(fleet, [zones](size_t rack) { return rack % zones == 0; });
}

Figures herd(Fleet& fleet) {
  fleet.start_herd();
  return finish_herd(fleet, fleet.world().now());
}

Figures herd_with_rack_loss(Fleet& fleet) {
  const Instant start = fleet.world().now();
  const uint64_t third = scaled_down(fleet.options().spill) * fleet.options().containers / 3;
  fleet.start_herd();
  while (fleet.step().stored_bytes < third) {
  }
  const Figures rack = rack_loss(fleet);
  Figures figures = finish_herd(fleet, start);
  figures["rack"] = rack;
  return figures;
}

Figures calm(Fleet& fleet) {
  fleet.run_for(kCalmTime);  // Stripes that were leased ahead of need go back.
  fleet.links().take_traffic();
  const Instant start = fleet.world().now();
  fleet.run_for(kCalmTime);
  const Fleet::Totals totals = fleet.step();
  return {{"stored_gb", gigabytes(totals.stored_bytes)},
          {"donors_a_container", 1.0 * totals.connections / fleet.options().containers},
          {"balance", balance(fleet)},
          {"control", control_traffic(fleet, fleet.world().now() - start)}};
}

Figures reclaim_fullest(Fleet& fleet) {
  Host& fullest = *std::ranges::max_element(
      fleet.cluster().hosts(), {}, [](const Host& host) { return host.donor->stats().lent_bytes; });
  std::vector<Machine*> paused;
  size_t borrowers = 0;
  for (const Resident* container : fleet.cluster().running()) {
    if (std::ranges::count(container->donors(), fullest.options.listen) > 0 &&
        ++borrowers % 10 == 0) {
      paused.push_back(&container->machine());
    }
  }
  Figures figures = {{"borrowers", borrowers}};
  figures.update(reclaim(fleet, {&fullest}, paused));
  return figures;
}

Figures reclaim_from_500(Fleet& fleet) {
  std::deque<Host>& hosts = fleet.cluster().hosts();
  CHECK(hosts.size() > 1);
  Host& donor = hosts.front();
  donor.donor->set_offer(donor.donor->stats().lent_bytes + scaled_down(2 * kStormBytes));
  const auto everyone = std::make_shared<std::vector<Candidate>>();
  std::ranges::transform(hosts, std::back_inserter(*everyone), candidate_for);
  constexpr uint32_t kPages = kStormBytes / kStormBorrowers / kBytesAPage + 1;
  std::vector<Machine*> paused;
  for (size_t i = 0; i < kStormBorrowers; ++i) {
    Host& host = hosts[1 + i % (hosts.size() - 1)];
    Resident& borrower = fleet.open_idle_volume(host, one_stripe_with(fleet, donor, host), kPages);
    CHECK(borrower.page_out(page_range(0, kPages)));
    CHECK(fleet.world().run_until([&] { return borrower.is_idle(); }, kLongestRepair));
    borrower.volume().set_candidates(everyone);
    if (i % 10 == 0) {
      paused.push_back(&borrower.machine());
    }
  }
  fleet.run_for(kCalmTime);
  Figures figures = {{"borrowers", donor.donor->stats().volumes}};
  figures.update(reclaim(fleet, {&donor}, paused));
  return figures;
}

Figures reclaim_tenth(Fleet& fleet) {
  std::set<size_t> chosen;
  while (chosen.size() < kTenth * fleet.options().hosts) {
    chosen.insert(fleet.cluster().random_host().index);
  }
  std::vector<Host*> hosts;
  for (const size_t index : chosen) {
    hosts.push_back(&fleet.cluster().hosts()[index]);
  }
  return reclaim(fleet, hosts, {});
}

Figures audit(Fleet& fleet) {
  const Fleet::Totals totals = fleet.step();
  fleet.read_everything();
  const Container::Record record = fleet.record();
  return {{"read_gb", gigabytes(totals.stored_bytes)},
          {"containers_started", fleet.cluster().containers().size()},
          {"wrong_pages", record.wrong_pages},
          {"lost_pages", record.lost_pages},
          {"failed_page_outs", record.failed_page_outs}};
}

}  // namespace spillway::sim
