#pragma once

#include <list>
#include <memory>

#include "base/histogram.h"
#include "sim/fleet/links.h"

namespace spillway::sim {

struct FleetOptions {
  uint32_t seed = 1;
  uint32_t hosts = 2400;
  uint32_t racks = 60;
  uint32_t zones = 0;              // Rack i is in zone i mod this. Zero if hosts are told of none.
  uint32_t containers = 3000;      // That are spilling at any time.
  uint64_t spill = 6'700'000'000;  // The mean for one container, in real bytes.
  Protection protection;
  // If not zero, a container's candidates are one of the fleet's fixed groups of this many hosts.
  uint32_t copyset = 0;
  // If not zero, a host's containers share this many volumes, which outlive them, as under the swap
  // engine. Otherwise each has its own.
  uint32_t volumes_a_host = 0;
  // What a container that has spilled goes on paging, in real bytes a second. Without a rate out,
  // it only faults a page in and out about once a second.
  uint64_t page_out_rate = 0;
  uint64_t page_in_rate = 0;
  // In real bytes a second. Donors have no disks if theirs is zero.
  uint64_t donor_disk_rate = kGiB;
  uint64_t borrower_disk_rate = kGiB;
  // As in DonorOptions, in real bytes, and in VolumeOptions.
  uint64_t unsaved_limit = 0;
  bool releases_spares = false;
};

// A large cluster at work. Each container spills at a steady pace until it has its size out, then
// goes on paging; when it ends, another starts on a random host.
class Fleet {
 public:
  // Over the running containers; sizes are scaled down.
  struct Totals {
    uint64_t stored_bytes = 0;
    uint64_t disk_bytes = 0;
    uint64_t degraded_bytes = 0;
    uint64_t lost_bytes = 0;
    uint64_t connections = 0;
    uint64_t rerouted_writes = 0;
  };

  // What containers that have spilled have paged since the last call. Sizes are scaled down.
  struct Paging {
    uint64_t bytes_out = 0;
    uint64_t bytes_in = 0;
  };

  explicit Fleet(const FleetOptions& options);

  const FleetOptions& options() const { return options_; }
  World& world() { return world_; }
  Cluster& cluster() { return cluster_; }
  Links& links() { return links_; }

  // A volume with no job, which the caller may fill. It leases only from these candidates.
  Resident& open_idle_volume(Host& host, Candidates candidates, uint32_t page_count);

  // Starts all the containers within one second from now.
  void start_herd();
  bool herd_has_spilled() const { return herd_left_ == 0; }
  // From the start of each container to its first acknowledgement.
  const Histogram& first_acknowledgements() const { return first_acknowledgements_; }

  // Lets a moment pass, and shares each host's repair rate out anew, as its agent would.
  Totals step();
  void run_for(Duration duration);
  Paging take_paging() { return std::exchange(paging_, {}); }
  // Every container reads all its pages, with no time charged for their size.
  void read_everything();
  // Summed over all containers that have ever run.
  Container::Record record();

 private:
  // Some pages that lie side by side in one volume.
  struct Run {
    Resident& volume;
    Container::Pages pages;
  };

  // One container. Its pages go round its volumes, a batch to each.
  struct Job {
    std::vector<Resident*> volumes;
    uint32_t seat;  // Which part of each volume it has, if they are the host's.
    uint32_t page_count;
    bool in_herd;
    bool has_ended = false;
    uint32_t pages_out = 0;
    int64_t reads_owed = 0;  // In pages, times the rate out.
    Instant due{};           // Of its next page-out.
    std::unique_ptr<Timer> next;

    Machine& machine() const { return volumes.front()->machine(); }
    // The batch in which this page of the job lies.
    Run batch_of(uint32_t page) const;
  };

  void launch(bool in_herd);
  Host& draw_host();
  VolumeOptions volume_options() const;
  Resident& open_volume(Host& host, VolumeOptions volume, uint32_t page_count);
  uint32_t pages_a_seat() const;
  void act(Job& job);
  void spill_more(Job& job);
  void fault(Job& job);
  void page_at_rate(Job& job);
  void end(Job& job);
  void leave_herd(Job& job);
  void share_repair(const Host& host, Totals& totals);
  Duration draw_wait(Duration mean);

  FleetOptions options_;
  World world_;
  Cluster cluster_;
  Links links_;
  std::vector<Candidates> copysets_;
  std::list<Job> jobs_;
  std::vector<uint32_t> seats_taken_;  // A mask for each host.
  Paging paging_;
  size_t herd_left_ = 0;
  bool resting_ = false;
  Histogram first_acknowledgements_;
};

}  // namespace spillway::sim
