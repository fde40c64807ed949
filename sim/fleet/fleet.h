#pragma once

#include <map>
#include <memory>

#include "base/histogram.h"
#include "sim/fleet/links.h"

namespace spillway::sim {

struct FleetOptions {
  uint32_t seed = 1;
  uint32_t hosts = 2400;
  uint32_t racks = 60;
  uint32_t containers = 3000;      // That are spilling at any time.
  uint64_t spill = 6'700'000'000;  // The mean for one container, in real bytes.
  Protection protection;
  // If not zero, a container's candidates are one of the fleet's fixed groups of this many hosts.
  uint32_t copyset = 0;
};

// A large cluster at work. Each container spills at a steady pace until it has its size out, then
// faults a page in and out now and again; when it ends, another starts on a random host.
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

  explicit Fleet(const FleetOptions& options);

  const FleetOptions& options() const { return options_; }
  World& world() { return world_; }
  Cluster& cluster() { return cluster_; }
  Links& links() { return links_; }

  // Starts all the containers within one second from now.
  void start_herd();
  bool herd_has_spilled() const { return herd_left_ == 0; }
  // From the start of each container to its first acknowledgement.
  const Histogram& first_acknowledgements() const { return first_acknowledgements_; }

  // Lets a moment pass, and shares each host's repair rate out anew, as its agent would.
  Totals step();
  void run_for(Duration duration);
  // Every container reads all its pages, with no time charged for their size.
  void read_everything();
  // Summed over all containers that have ever run.
  Container::Record record();

 private:
  struct Job {
    Resident& container;
    bool in_herd;
    uint32_t pages_out = 0;
    std::unique_ptr<Timer> next;
  };

  void launch(bool in_herd);
  void act(Job& job);
  void spill_more(Job& job);
  void fault(Job& job);
  void end(Job& job);
  void leave_herd(Job& job);
  void share_repair(const Host& host, Totals& totals);
  Duration draw_wait(Duration mean);

  FleetOptions options_;
  World world_;
  Cluster cluster_;
  Links links_;
  std::vector<Candidates> copysets_;
  std::map<const Resident*, Job> jobs_;
  size_t herd_left_ = 0;
  bool resting_ = false;
  Histogram first_acknowledgements_;
};

}  // namespace spillway::sim
