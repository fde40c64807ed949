#include "sim/fleet/fleet.h"

#include <algorithm>
#include <cmath>

#include "base/bits.h"
#include "base/size.h"
#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

// Offers are spread evenly about 35% of 256 GB, and one host in a hundred is almost idle.
constexpr uint64_t kLeastOffer = 20'000'000'000;
constexpr uint64_t kMostOffer = 157'000'000'000;
constexpr uint64_t kIdleOffer = 240'000'000'000;
constexpr double kIdleHosts = 0.01;
constexpr uint64_t kParkLimit = 256 * kGiB;
constexpr int64_t kMaxDriftPpm = 100;

constexpr uint32_t kSpillBatch = 4;        // Pages.
constexpr Duration kSpillInterval = 16ms;  // With that, at most 500 MB/s.
constexpr Duration kMeanTimeToFault = 1s;
constexpr Duration kMeanLife = 10min;
constexpr double kKilled = 0.1;  // The share of containers that end without closing their volume.

constexpr uint32_t kSeats = 8;  // The most containers that spill to one host's volumes at once.

constexpr Duration kStep = 500ms;

Duration time_for_batch(uint64_t real_rate) {
  return Duration(1s) * (kSpillBatch * kBytesAPage) / real_rate;
}

Cluster::Options cluster_for(const FleetOptions& options) {
  DonorOptions donor;
  donor.slab_size = scaled_down(donor.slab_size);
  donor.save_size = scaled_down(donor.save_size);
  donor.parking_window = scaled_down(donor.parking_window);
  donor.repair_rate = scaled_down(donor.repair_rate);
  donor.unsaved_limit = scaled_down(options.unsaved_limit);
  donor.has_disk = scaled_down(options.donor_disk_rate) != 0;
  return {options.hosts, options.racks, kMaxDriftPpm, donor, options.zones};
}

}  // namespace

Fleet::Fleet(const FleetOptions& options)
    : options_(options),
      world_(options.seed),
      cluster_(world_, cluster_for(options)),
      links_(cluster_, options.racks),
      seats_taken_(options.hosts) {
  SeededRandom& random = world_.random();
  std::vector<Candidate> group;
  for (Host& host : cluster_.hosts()) {
    host.options.offer = scaled_down(random.chance(kIdleHosts)
                                         ? kIdleOffer
                                         : kLeastOffer + random.below(kMostOffer - kLeastOffer));
    host.donor->set_offer(host.options.offer);
    host.machine.disk().rate = scaled_down(options.donor_disk_rate);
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

Fleet::Run Fleet::Job::batch_of(uint32_t page) const {
  const uint32_t batch = page / kSpillBatch;
  Resident& volume = *volumes[batch % volumes.size()];
  const uint32_t first = seat * (volume.page_count() / kSeats);
  return {volume, page_range(first + batch / volumes.size() * kSpillBatch,
                             std::min(kSpillBatch, page_count - batch * kSpillBatch))};
}

Host& Fleet::draw_host() {
  Host* host = &cluster_.random_host();
  while (!host->donor || seats_taken_[host->index] == low_bits(kSeats)) {
    host = &cluster_.random_host();
  }
  return *host;
}

Resident& Fleet::open_volume(Host& host, VolumeOptions volume, uint32_t page_count) {
  Resident& resident = cluster_.launch(host, std::move(volume), page_count);
  resident.machine().disk().rate = scaled_down(options_.borrower_disk_rate);
  return resident;
}

VolumeOptions Fleet::volume_options() const {
  VolumeOptions volume{.protection = options_.protection, .page_size = kStampSize};
  volume.repair_rate = scaled_down(volume.repair_rate);
  volume.releases_spares = options_.releases_spares;
  return volume;
}

Resident& Fleet::open_idle_volume(Host& host, Candidates candidates, uint32_t page_count) {
  VolumeOptions volume = volume_options();
  volume.candidates = std::move(candidates);
  return open_volume(host, std::move(volume), page_count);
}

uint32_t Fleet::pages_a_seat() const {
  return options_.spill / kBytesAPage * 3 / 2 / options_.volumes_a_host + 2 * uint64_t{kSpillBatch};
}

void Fleet::launch(bool in_herd) {
  Random& random = world_.random();
  Host& host = draw_host();
  VolumeOptions volume = volume_options();
  if (!copysets_.empty()) {
    volume.candidates = copysets_[random.below(copysets_.size())];
  }
  const uint64_t mean_pages = options_.spill / kBytesAPage;
  const auto pages = static_cast<uint32_t>(mean_pages / 2 + random.below(mean_pages + 1));
  Job& job = jobs_.emplace_back(Job{.page_count = pages, .in_herd = in_herd});
  if (options_.volumes_a_host == 0) {
    job.volumes = {&open_volume(host, volume, pages)};
  } else {
    while (host.residents.size() < options_.volumes_a_host) {
      open_volume(host, volume, kSeats * pages_a_seat());
    }
    job.volumes = host.residents;
    job.seat = std::countr_one(seats_taken_[host.index]);
    seats_taken_[host.index] |= bit(job.seat);
  }
  job.next = job.machine().new_timer([this, &job] { act(job); });
  job.next->set_soon();
}

void Fleet::act(Job& job) {
  if (!job.volumes.front()->is_running() || resting_) {
    return;
  }
  const bool has_rate = options_.page_out_rate != 0;
  const Duration interval = has_rate ? time_for_batch(options_.page_out_rate) : kMeanTimeToFault;
  if (job.pages_out < job.page_count) {
    spill_more(job);
  } else if (world_.random().chance(1.0 * interval / kMeanLife)) {
    end(job);
  } else {
    leave_herd(job);
    has_rate ? page_at_rate(job) : fault(job);
  }
}

void Fleet::spill_more(Job& job) {
  const Run run = job.batch_of(job.pages_out);
  const Instant start = job.machine().now();
  CHECK(run.volume.page_out(run.pages, [this, &job, count = run.pages.size(), start] {
    if (job.pages_out == 0) {
      first_acknowledgements_.record(job.machine().now() - start);
    }
    job.pages_out += count;
    job.next->set(start + kSpillInterval);
  }));
}

void Fleet::fault(Job& job) {
  const auto number = static_cast<uint32_t>(world_.random().below(job.pages_out));
  const Run run = job.batch_of(number);
  const Container::Pages page = {run.pages[number % kSpillBatch]};
  CHECK(run.volume.page_in(page, [this, &job, &volume = run.volume, page] {
    CHECK(volume.page_out(
        page, [this, &job] { job.next->set(job.machine().now() + draw_wait(kMeanTimeToFault)); }));
  }));
}

// Reads batches, one after another, and then rewrites one. Like a program, it waits for each, and
// does not make up for lost time.
void Fleet::page_at_rate(Job& job) {
  const Run run = job.batch_of(world_.random().below(job.page_count));
  const auto pages = static_cast<int64_t>(run.pages.size());
  if (job.reads_owed > 0) {
    job.reads_owed -= pages * static_cast<int64_t>(options_.page_out_rate);
    CHECK(run.volume.page_in(run.pages, [this, &job, pages] {
      paging_.bytes_in += pages * kStampSize;
      page_at_rate(job);
    }));
    return;
  }
  job.reads_owed += pages * static_cast<int64_t>(options_.page_in_rate);
  CHECK(run.volume.page_out(run.pages, [this, &job, pages] {
    paging_.bytes_out += pages * kStampSize;
    job.due = std::max(job.due + time_for_batch(options_.page_out_rate), job.machine().now());
    job.next->set(job.due);
  }));
}

void Fleet::end(Job& job) {
  if (options_.volumes_a_host == 0) {
    Resident& own = *job.volumes.front();
    return world_.random().chance(kKilled) ? cluster_.kill(own) : cluster_.exit(own);
  }
  for (uint32_t page = 0; page < job.page_count; page += kSpillBatch) {
    const Run run = job.batch_of(page);
    run.volume.discard(run.pages);
  }
  job.has_ended = true;
}

void Fleet::leave_herd(Job& job) {
  herd_left_ -= std::exchange(job.in_herd, false) ? 1 : 0;
}

Fleet::Totals Fleet::step() {
  world_.run_for(kStep);
  jobs_.remove_if([this](Job& job) {
    const Resident& volume = *job.volumes.front();
    if (!job.has_ended && volume.ended_at == Instant::max()) {
      return false;
    }
    leave_herd(job);
    seats_taken_[volume.host.index] &= ~bit(job.seat);
    world_.after(world_.random().between(0s, kStep), [this] { launch(false); });
    return true;
  });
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
  const uint64_t most_pages = options_.volumes_a_host == 0 ? 2 * options_.spill / kBytesAPage
                                                           : uint64_t{kSeats} * pages_a_seat();
  for (uint32_t first = 0; first < most_pages; first += kMaxBatchPages) {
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
