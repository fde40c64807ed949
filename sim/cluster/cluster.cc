#include "sim/cluster/cluster.h"

#include <fmt/core.h>

namespace spillway::sim {
namespace {

constexpr uint32_t kFirstIp = 0x0a000001;
constexpr uint16_t kPort = 7000;
constexpr const char* kSecret = "known to the cluster";
constexpr Duration kReleaseMessagePatience = 5min;

}  // namespace

Cluster::Cluster(World& world, const Options& options)
    : world_(world), max_drift_ppm_(options.max_drift_ppm) {
  auto everyone = std::make_shared<std::vector<Candidate>>();
  for (size_t i = 0; i < options.hosts; ++i) {
    Host& host = hosts_.emplace_back(Host{i, i % options.racks, add_machine(i), options.donor});
    host.options.site = {fmt::format("host{}", i), fmt::format("rack{}", host.rack)};
    if (options.zones != 0) {
      host.options.site.zone = fmt::format("zone{}", host.rack % options.zones);
    }
    host.options.listen = host.machine.address(kPort);
    host.options.secrets = {kSecret};
    host.options.host_secret = Digest{};
    host.machine.memory().outlasts_process = options.slabs_outlast_agents;
    start_agent(host);
    everyone->push_back(candidate_for(host));
  }
  everyone_ = std::move(everyone);
}

Host& Cluster::host_of(const Machine& machine) const {
  return const_cast<Host&>(hosts_[host_of_machine_[machine.ip() - kFirstIp]]);
}

Host& Cluster::host_at(const Address& donor) const {
  return host_of(*world_.machines.at(donor.ip));
}

std::vector<Resident*> Cluster::running() {
  std::vector<Resident*> list;
  for (Resident& container : containers_) {
    if (container.is_running()) {
      list.push_back(&container);
    }
  }
  return list;
}

void Cluster::start_agent(Host& host) {
  CHECK(!host.donor);
  host.machine.set_isolated(false);
  host.donor = *Donor::start(host.machine.environment(), host.options);
  for (Resident* dead : host.unannounced) {
    announce(*dead);
  }
}

void Cluster::kill_agent(Host& host) {
  host.donor.reset();
  host.release_messages.clear();
  host.machine.memory().reboot();
  host.machine.resume();
}

void Cluster::restart_agent(Host& host, std::vector<SimulatedDisk::Left> disk) {
  host.donor.reset();
  host.release_messages.clear();
  host.machine.disk().left = std::move(disk);
  host.machine.resume();
  start_agent(host);
}

void Cluster::cut_power(Host& host) {
  host.machine.set_isolated(true);
  kill_agent(host);
  while (!host.residents.empty()) {
    host.residents.back()->machine().set_isolated(true);
    kill(*host.residents.back());
  }
}

Resident& Cluster::launch(Host& host, VolumeOptions options, uint32_t page_count,
                          Container::Lifetime lifetime) {
  options.name = fmt::format("container{}", containers_.size());
  options.site = host.options.site;
  options.secrets = host.options.secrets;
  options.slab_size = host.options.slab_size;
  options.candidates = options.candidates ? options.candidates : everyone_;
  containers_.emplace_back(host, add_machine(host.index), std::move(options), page_count, lifetime);
  return *host.residents.emplace_back(&containers_.back());
}

void Cluster::exit(Resident& container) {
  container.exit([this, &container] { kill(container); });
}

void Cluster::kill(Resident& container) {
  if (std::erase(container.host.residents, &container) == 0) {
    return;
  }
  container.kill();
  container.machine().resume();
  container.ended_at = world_.now();
  container.host.unannounced.push_back(&container);
  container.host.machine.run([this, &container] { announce(container); });
}

void Cluster::announce(Resident& dead) {
  Host& host = dead.host;
  if (!host.donor) {
    return;
  }
  const auto entry = host.release_messages.emplace(host.release_messages.end());
  *entry = ReleaseMessage::send(host.machine.environment(), host.options.secrets, dead.credential(),
                                dead.donors(), kReleaseMessagePatience, [this, &dead, entry] {
                                  std::erase(dead.host.unannounced, &dead);
                                  dead.host.release_messages.erase(entry);
                                });
}

Machine& Cluster::add_machine(size_t host) {
  Machine& machine = machines_.emplace_back(world_, kFirstIp + machines_.size());
  machine.set_drift(static_cast<int64_t>(world_.random().below(2 * max_drift_ppm_ + 1)) -
                    max_drift_ppm_);
  host_of_machine_.push_back(host);
  return machine;
}

Candidate candidate_for(const Host& host) {
  return {host.options.listen, host.options.site.rack};
}

}  // namespace spillway::sim
