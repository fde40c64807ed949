#include "support/test_cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr uint32_t kFirstIp = 0x0a000001;

}  // namespace

TestCluster::TestCluster(ClusterShape shape)
    : shape_(shape), world_(shape.seed), donors_(shape.donors) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();  // SPDLOG_LEVEL=info shows the logs.
  for (size_t i = 0; i < shape.donors; ++i) {
    add_machine().disk().rate = shape.disk_rate;
    start(i);
  }
}

void TestCluster::start(size_t i) {
  if (is_running(i)) {
    crash(i);
  }
  DonorOptions options = shape_.donor;
  options.site = site_of(i);
  options.listen = machines_[i].address(kPort);
  options.secrets = {kSecret};
  options.slab_size = shape_.slab_size;
  options.offer = shape_.slabs_each * shape_.slab_size;
  options.save_size = shape_.slab_size / 4;
  options.parking_window = shape_.slab_size;
  options.accepts_holders_custody = true;
  machines_[i].memory().outlasts_process = true;
  donors_[i] = *Donor::start(machines_[i].environment(), std::move(options));
}

void TestCluster::reclaim_all(size_t i, std::optional<ReclaimReport>& report) {
  donor(i).reclaim(UINT64_MAX, [&report](const ReclaimReport& result) { report = result; });
}

std::vector<size_t> TestCluster::holders() const {
  std::vector<size_t> list;
  for (size_t i = 0; i < size(); ++i) {
    if (is_running(i) && donors_[i]->stats().lent_bytes > 0) {
      list.push_back(i);
    }
  }
  std::ranges::stable_sort(list, std::greater(),
                           [this](size_t i) { return donors_[i]->stats().lent_bytes; });
  return list;
}

uint64_t TestCluster::lent_bytes() const {
  return total(&DonorStats::lent_bytes);
}

uint64_t TestCluster::parked_bytes() const {
  return total(&DonorStats::parked_bytes);
}

sim::Machine& TestCluster::add_machine() {
  return machines_.emplace_back(world_, kFirstIp + machines_.size());
}

VolumeOptions TestCluster::volume_options(std::string_view protection) const {
  auto candidates = std::make_shared<std::vector<Candidate>>();
  for (size_t i = 0; i < size(); ++i) {
    candidates->push_back({machines_[i].address(kPort), site_of(i).rack});
  }
  return {.name = "volume",
          .site = {"borrower", "rack0", site_of(0).zone},
          .secrets = {kSecret},
          .candidates = candidates,
          .protection = *Protection::parse(protection),
          .slab_size = shape_.slab_size,
          .page_size = kTestPageSize};
}

Site TestCluster::site_of(size_t i) const {
  const size_t rack = moved_.contains(i) ? moved_.at(i) : i % shape_.racks;
  return {fmt::format("host{}", i), fmt::format("rack{}", rack),
          shape_.zones == 0 ? "" : fmt::format("zone{}", rack % shape_.zones)};
}

uint64_t TestCluster::total(uint64_t DonorStats::*field) const {
  uint64_t sum = 0;
  for (const auto& donor : donors_) {
    sum += donor ? donor->stats().*field : 0;
  }
  return sum;
}

}  // namespace spillway
