#include "sim/fleet/fleet.h"

#include <algorithm>
#include <cmath>

#include "base/size.h"
#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

// Offers are spread evenly about 35% of 256 GB, and one host in a hundred is almost idle.
constexpr uint64_t kLeastOffer = 20'000'000'000;
constexpr uint64_t kMostOffer = 157'000'000'000;
constexpr uint64_t kIdleOffer = 240'000'000'000;
constexpr double kIdleHosts = 0.01;
constexpr uint64_t kDiskRate = 1 * kGiB;
constexpr uint64_t kParkLimit = 256 * kGiB;
constexpr int64_t kMaxDriftPpm = 100;

constexpr uint32_t kSpillBatch = 4;        // Pages.
constexpr Duration kSpillInterval = 16ms;  // With that, at most 500 MB/s.
constexpr Duration kMeanTimeToFault = 1s;
constexpr Duration kMeanLife = 10min;
constexpr double kKilled = 0.1;  // The share of containers that end without closing their volume.

constexpr Duration kStep = 500ms;

Cluster::Options cluster_for(const FleetOptions& options) {
  DonorOptions donor;
  donor.slab_size = scaled_down(donor.slab_size);
  donor.save_size = scaled_down(donor.save_size);
  donor.parking_window = scaled_down(donor.parking_window);
  return {options.hosts, options.racks, kMaxDriftPpm, donor};
}

}  // namespace

Fleet::Fleet(const FleetOptions& options)
    : options_(options),
      world_(options.seed),
      cluster_(world_, cluster_for(options)),
      links_(cluster_, options.racks) {
  SeededRandom& random = world_.random();
  std::vector<Candidate> group;
  for (Host& host : cluster_.hosts()) {
    host.options.offer = scaled_down(random.chance(kIdleHosts)
                                         ? kIdleOffer
                                         : kLeastOffer + random.below(kMostOffer - kLeastOffer));
    host.donor->set_offer(host.options.offer);
    host.machine.disk().rate = scaled_down(kDiskRate);
    host.machine.disk().limit = scaled_down(kParkLimit);
    group.push_back(candidate_for(host));  // Neighbours in the list are in different racks.
    if (group.size() == options.copyset) {
      copysets_.push_back(std::make_shared<std::vector<Candidate>>(std::exchange(group, {})));
    }
  }
}

void Fleet::start_herd() {
  herd_left_ = options_.containers;
  for (size_t i = 0; i < options_.containers; ++i) {
    world_.after(world_.random().between(0s, 1s), [this] { launch(true); });
  }
}

void Fleet::launch(bool in_herd) {
  Random& random = world_.random();
  Host* host = &cluster_.random_host();
  while (!host->donor) {
    host = &cluster_.random_host();
  }
  VolumeOptions volume{.protection = options_.protection, .page_size = kStampSize};
  volume.repair_rate = scaled_down(volume.repair_rate);
  if (!copysets_.empty()) {
    volume.candidates = copysets_[random.below(copysets_.size())];
  }
  const uint64_t mean_pages = options_.spill / kBytesAPage;
  Resident& container =
      cluster_.launch(*host, volume, mean_pages / 2 + random.below(mean_pages + 1));
  container.machine().disk().rate = scaled_down(kDiskRate);

  Job& job = jobs_.emplace(&container, Job{container, in_herd}).first->second;
  job.next = container.machine().new_timer([this, &job] { act(job); });
  job.next->set_soon();
}

void Fleet::act(Job& job) {
  const Container& container = job.container;
  if (!container.is_running() || resting_) {
    return;
  }
  if (job.pages_out < container.page_count()) {
    spill_more(job);
  } else if (world_.random().chance(1.0 * kMeanTimeToFault / kMeanLife)) {
    end(job);
  } else {
    leave_herd(job);
    fault(job);
  }
}

void Fleet::spill_more(Job& job) {
  Container& container = job.container;
  const uint32_t count = std::min(kSpillBatch, container.page_count() - job.pages_out);
  const Instant start = container.machine().now();
  CHECK(container.page_out(page_range(job.pages_out, count), [this, &job, count, start] {
    if (job.pages_out == 0) {
      first_acknowledgements_.record(job.container.machine().now() - start);
    }
    job.pages_out += count;
    job.next->set(start + kSpillInterval);
  }));
}

void Fleet::fault(Job& job) {
  const Container::Pages page = page_range(world_.random().below(job.pages_out), 1);
  CHECK(job.container.page_in(page, [this, &job, page] {
    CHECK(job.container.page_out(page, [this, &job] {
      job.next->set(job.container.machine().now() + draw_wait(kMeanTimeToFault));
    }));
  }));
}

void Fleet::end(Job& job) {
  world_.random().chance(kKilled) ? cluster_.kill(job.container) : cluster_.exit(job.container);
}

void Fleet::leave_herd(Job& job) {
  herd_left_ -= std::exchange(job.in_herd, false) ? 1 : 0;
}

Fleet::Totals Fleet::step() {
  world_.run_for(kStep);
  for (Resident& container : cluster_.containers()) {
    if (const auto job = jobs_.find(&container);
        job != jobs_.end() && container.ended_at != Instant::max()) {
      leave_herd(job->second);
      jobs_.erase(job);
      world_.after(world_.random().between(0s, kStep), [this] { launch(false); });
    }
  }
  Totals totals;
  for (const Host& host : cluster_.hosts()) {
    share_repair(host, totals);
  }
  return totals;
}

void Fleet::share_repair(const Host& host, Totals& totals) {
  std::vector<Volume*> repairing;
  const uint64_t rate = scaled_down(VolumeOptions().repair_rate);
  for (const Resident* container : host.residents) {
    if (!container->is_running()) {
      continue;
    }
    const VolumeStats stats = container->volume().stats();
    totals.stored_bytes += stats.stored_bytes;
    totals.disk_bytes += stats.disk_bytes;
    totals.degraded_bytes += stats.degraded_bytes;
    totals.lost_bytes += stats.lost_bytes;
    totals.connections += stats.donors;
    totals.rerouted_writes += stats.rerouted_writes;
    container->volume().set_repair_rate(rate / host.residents.size());
    if (stats.degraded_bytes > 0) {
      repairing.push_back(&container->volume());
    }
  }
  for (Volume* volume : repairing) {
    volume->set_repair_rate(rate / repairing.size());
  }
}

void Fleet::run_for(Duration duration) {
  for (const Instant end = world_.now() + duration; world_.now() < end;) {
    step();
  }
}

void Fleet::read_everything() {
  resting_ = true;
  const auto links = std::exchange(world_.hold_up, nullptr);
  const auto settle = [this] {
    const std::vector<Resident*> running = cluster_.running();
    while (!std::ranges::all_of(running, &Container::is_idle)) {
      world_.run_for(1ms);
    }
  };
  settle();
  for (uint32_t first = 0; first < 2 * options_.spill / kBytesAPage; first += kMaxBatchPages) {
    for (Resident* container : cluster_.running()) {
      const uint32_t left = minus_or_zero(container->page_count(), first);
      CHECK(container->page_in(page_range(first, std::min<uint32_t>(left, kMaxBatchPages))));
    }
    settle();
  }
  world_.hold_up = links;
}

Container::Record Fleet::record() {
  Container::Record total;
  for (const Container& container : cluster_.containers()) {
    total.wrong_pages += container.record().wrong_pages;
    total.lost_pages += container.record().lost_pages;
    total.failed_page_outs += container.record().failed_page_outs;
  }
  return total;
}

Duration Fleet::draw_wait(Duration mean) {
  return world_.random().between(0s, 2 * mean);
}

}  // namespace spillway::sim
