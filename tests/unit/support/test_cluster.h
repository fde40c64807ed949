#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "donor/donor.h"
#include "sim/world/machine.h"
#include "volume/volume.h"

namespace spillway {

// Small pages keep the tests quick, and change nothing else.
constexpr uint64_t kTestPageSize = 64;
constexpr uint32_t kTestSlabPages = 128;
constexpr uint64_t kTestSlabSize = kTestSlabPages * kTestPageSize;

struct ClusterShape {
  size_t donors = 4;
  size_t racks = 4;
  size_t zones = 0;  // Rack i is in zone i mod this, if there are any.
  uint64_t slabs_each = 64;
  uint64_t seed = 1;
  uint64_t slab_size = kTestSlabSize;
  DonorOptions donor;  // For its limits and times; the cluster fills in the rest.
  uint64_t disk_rate = kGiB;
};

// Real donors in a simulated world. Donor i is in rack i mod racks.
class TestCluster {
 public:
  static constexpr uint16_t kPort = 7000;
  static constexpr const char* kSecret = "known to the cluster";

  explicit TestCluster(ClusterShape shape = {});

  sim::World& world() { return world_; }
  size_t size() const { return donors_.size(); }
  sim::Machine& machine(size_t i) { return machines_[i]; }
  Donor& donor(size_t i) { return *donors_[i]; }
  bool is_running(size_t i) const { return donors_[i] != nullptr; }

  // A donor that is killed keeps its memory. One that is stopped keeps only its
  // disk, and one that crashes loses that too.
  void kill(size_t i) { donors_[i].reset(); }
  void stop(size_t i) {
    kill(i);
    machines_[i].memory().reboot();
  }
  void crash(size_t i) {
    stop(i);
    machines_[i].disk().left.clear();
  }
  // If it is running, it crashes first.
  void start(size_t i);
  // From its next start.
  void move_to_rack(size_t i, size_t rack) { moved_[i] = rack; }
  // Sets `report` when done.
  void reclaim_all(size_t i, std::optional<ReclaimReport>& report);

  // The running donors that hold slabs, fullest first.
  std::vector<size_t> holders() const;
  uint64_t lent_bytes() const;
  uint64_t parked_bytes() const;

  sim::Machine& add_machine();
  VolumeOptions volume_options(std::string_view protection = "2") const;

 private:
  Site site_of(size_t i) const;
  uint64_t total(uint64_t DonorStats::*field) const;

  ClusterShape shape_;
  std::map<size_t, size_t> moved_;
  sim::World world_;
  std::deque<sim::Machine> machines_;
  std::vector<std::unique_ptr<Donor>> donors_;
};

}  // namespace spillway
