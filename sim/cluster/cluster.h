#pragma once

#include <deque>
#include <list>
#include <vector>

#include "donor/donor.h"
#include "sim/cluster/container.h"
#include "volume/release_message.h"

namespace spillway::sim {

struct Host;

// A container where it runs.
struct Resident : Container {
  Resident(Host& its_host, Machine& machine, VolumeOptions options, uint32_t page_count,
           Lifetime lifetime)
      : Container(machine, std::move(options), page_count, lifetime), host(its_host) {}

  Host& host;
  Instant ended_at = Instant::max();
};

struct Host {
  size_t index;
  size_t rack;
  Machine& machine;  // The agent's. Each container has one of its own.
  DonorOptions options;
  std::unique_ptr<Donor> donor;        // None while the agent is down.
  std::vector<Resident*> residents;    // Until their processes are gone.
  std::vector<Resident*> unannounced;  // Dead, and not all their donors know. This is on disk.
  std::list<std::unique_ptr<ReleaseMessage>> release_messages;
};

// Hosts in racks, which run the shipped donor and volume. It stands in for their agents only so
// far as to start donors, and to send a release message when a container ends.
class Cluster {
 public:
  struct Options {
    size_t hosts;
    size_t racks;  // Host i is in rack i mod racks.
    int64_t max_drift_ppm = 0;
    DonorOptions donor;  // The site, address and secret are filled in.
    size_t zones = 0;    // Rack i is in zone i mod this, if there are any.
    bool slabs_outlast_agents = false;
  };

  Cluster(World& world, const Options& options);

  World& world() const { return world_; }
  std::deque<Host>& hosts() { return hosts_; }
  const std::deque<Host>& hosts() const { return hosts_; }
  Host& random_host() { return hosts_[world_.random().below(hosts_.size())]; }
  Host& host_of(const Machine& machine) const;
  Host& host_at(const Address& donor) const;
  // All that have ever been launched.
  std::deque<Resident>& containers() { return containers_; }
  std::vector<Resident*> running();

  void start_agent(Host& host);
  // Its memory goes with it.
  void kill_agent(Host& host);
  // The next one finds its memory, and these slabs on its disk.
  void restart_agent(Host& host, std::vector<SimulatedDisk::Left> disk);
  // Nothing is ever heard from its containers again, and nothing from its address until
  // start_agent().
  void cut_power(Host& host);

  // Fills in the name, site, secret and slab size; and all hosts as candidates, if none are given.
  Resident& launch(Host& host, VolumeOptions options, uint32_t page_count,
                   Container::Lifetime lifetime = Container::Lifetime::kProcess);
  void exit(Resident& container);
  void kill(Resident& container);

 private:
  Machine& add_machine(size_t host);
  void announce(Resident& dead);

  World& world_;
  int64_t max_drift_ppm_;
  std::deque<Machine> machines_;
  std::vector<size_t> host_of_machine_;
  std::deque<Host> hosts_;
  Candidates everyone_;
  std::deque<Resident> containers_;
};

Candidate candidate_for(const Host& host);

}  // namespace spillway::sim
