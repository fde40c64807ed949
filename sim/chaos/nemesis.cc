#include "sim/chaos/nemesis.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/handshake.h"

namespace spillway::sim {
namespace {

constexpr uint64_t kMostSlabs = 48;  // In an offer, a reclaim, or what is left of a disk.

void mend(SimulatedDisk& disk) {
  disk.limit = UINT64_MAX;
  disk.writes_fail = false;
  disk.set_hung(false);
}

}  // namespace

Nemesis::Nemesis(Cluster& cluster, Referee& referee)
    : cluster_(cluster),
      referee_(referee),
      world_(cluster.world()),
      random_(world_.random()),
      slab_size_(cluster.hosts().front().options.slab_size) {
  choose_repertoire();
  world_.hold_up = [this](const Machine& from, const Machine&, Bytes) {
    const auto slow = slowness_.find(&cluster_.host_of(from));
    return slow == slowness_.end() ? 0s : random_.between(0s, slow->second);
  };
}

void Nemesis::destroy() {
  Host& victim = cluster_.random_host();
  if (random_.chance(0.1)) {
    return spoil(victim);
  }
  const bool whole_rack = random_.chance(0.3);
  const bool by_power = random_.chance(0.4);
  for (Host& host : cluster_.hosts()) {
    if (&host == &victim || (whole_rack && host.rack == victim.rack)) {
      destroy(host, by_power);
    }
  }
}

void Nemesis::destroy(Host& host, bool by_power) {
  spdlog::info("FAULT host{} {}", host.index, by_power ? "loses power" : "has its agent killed");
  referee_.note_destroyed(host);
  by_power ? cluster_.cut_power(host) : cluster_.kill_agent(host);
  // Its disk may come back empty, or without some of what was written to it.
  if (auto& left = host.machine.disk().left; random_.chance(0.4)) {
    left.clear();
    if (host.index % 2 == 0) {  // The others lose their slabs, but not their key.
      host.options.host_secret = derive(host.options.host_secret.value(), "another", {});
    }
  } else if (by_power) {
    for (SimulatedDisk::Left& slab : left) {
      std::ranges::fill(std::span(slab.contents).subspan(random_.below(slab.contents.size())),
                        std::byte{0});
    }
  }
  if (random_.chance(0.3)) {
    spdlog::info("host{} restarts", host.index);
    cluster_.start_agent(host);
  }
}

void Nemesis::restart_agents() {
  const double share = random_.chance(0.5) ? 0.3 : 1.0;
  for (Host& host : cluster_.hosts()) {
    if (host.donor && !host.machine.is_paused() && random_.chance(share)) {
      restart_agent(host);
    }
  }
}

void Nemesis::restart_agent(Host& host) {
  using Left = SimulatedDisk::Left;
  const std::vector<Left> present = host.machine.disk().back_up();
  std::vector<Left> old = std::exchange(backups_[&host], present);
  // Only real agents find out that a slab which has come back belongs to the dead.
  std::erase_if(old, [&](const Left& one) {
    return std::ranges::count(present, one.label, &Left::label) == 0;
  });
  const uint64_t kind = random_.below(5);
  const bool is_another = kind >= 2;
  spdlog::info("FAULT host{} restarts {}", host.index,
               std::array{"on its disk", "without its disk, and then with it", "on an empty disk",
                          "on an old disk", "on an old disk"}
                   .at(kind));
  referee_.note_restarted(host, is_another);
  restarts_on_another_disk_ += is_another ? 1 : 0;
  if (kind == 1) {
    cluster_.restart_agent(host, {});
  }
  cluster_.restart_agent(host, !is_another ? present : kind == 2 ? std::vector<Left>() : old);
}

// Its slabs get flipped bits, one another's pages, or (a little later) what they hold now.
void Nemesis::spoil(Host& host) {
  if (!host.donor) {
    return;
  }
  spdlog::info("FAULT host{} lies", host.index);
  referee_.note_lying(host);
  auto& slabs = host.machine.memory().slabs();
  if (random_.chance(0.5)) {
    world_.after(random_.between(0s, 20ms), [this, &host, &slabs, old = slabs] {
      if (host.donor) {
        referee_.note_lying(host);
      }
      std::copy_n(old.begin(), std::min(old.size(), slabs.size()), slabs.begin());
    });
    return;
  }
  for (std::vector<std::byte>& slab : slabs) {
    if (random_.chance(0.5)) {
      slab[random_.below(slab.size())] ^= std::byte{1};
    } else {
      std::ranges::rotate(slab, slab.begin() + std::ssize(slab) / 2);
    }
  }
}

// A few kinds at a time reach states that an even mix of all would almost never.
void Nemesis::choose_repertoire() {
  static constexpr std::array kFaults = {&Nemesis::freeze_donor,
                                         &Nemesis::pause_container,
                                         &Nemesis::isolate_container,
                                         &Nemesis::cut_one_way,
                                         &Nemesis::partition,
                                         &Nemesis::reset_connections,
                                         &Nemesis::reset_connections,
                                         &Nemesis::keep_resetting,
                                         &Nemesis::reject,
                                         &Nemesis::flip_bits,
                                         &Nemesis::stall_briefly,
                                         &Nemesis::slow_down,
                                         &Nemesis::reclaim,
                                         &Nemesis::reclaim,
                                         &Nemesis::reclaim_together,
                                         &Nemesis::corner_a_donor,
                                         &Nemesis::change_offer,
                                         &Nemesis::drain,
                                         &Nemesis::break_donor_disks,
                                         &Nemesis::break_container_disk,
                                         &Nemesis::end_container};
  repertoire_.resize(2 + random_.below(random_.chance(0.7) ? 3 : kFaults.size()));
  std::ranges::generate(repertoire_, [this] { return kFaults[random_.below(kFaults.size())]; });
}

void Nemesis::disturb() {
  (this->*repertoire_[random_.below(repertoire_.size())])();
}

// If the container is paused, that stands for a revival that is long in coming.
void Nemesis::kill_and_revive() {
  if (Resident* container = running_container()) {
    spdlog::info("FAULT {} is killed and revived", container->name());
    container->kill_and_revive();
  }
}

void Nemesis::heal() {
  spdlog::info("all faults end");
  referee_.note_healed();
  world_.heal_cuts();
  slowness_.clear();
  flip_chances_.clear();
  hangs_up_ = nullptr;
  ++heals_;
  for (Host& host : cluster_.hosts()) {
    mend(host.machine.disk());
    host.machine.set_rejecting(false);
    host.machine.resume();
    if (!host.donor) {
      cluster_.start_agent(host);
    }
    for (Resident* container : std::vector(host.residents)) {
      mend(container->machine().disk());
      container->machine().set_isolated(false);
      container->machine().set_rejecting(false);
      container->machine().resume();
    }
  }
}

void Nemesis::freeze_donor() {
  if (Host* host = awake_donor()) {
    spdlog::info("FAULT host{} freezes", host->index);
    referee_.note_trouble(*host);
    referee_.note_frozen(*host);
    host->machine.pause();
  }
}

void Nemesis::pause_container() {
  if (Resident* container = running_container()) {
    spdlog::info("FAULT {} is paused", container->name());
    referee_.note_paused(*container);
    container->machine().pause();
  }
}

void Nemesis::isolate_container() {
  if (Resident* container = running_container()) {
    spdlog::info("FAULT {} is cut off", container->name());
    referee_.note_paused(*container);
    container->machine().set_isolated(true);
  }
}

void Nemesis::cut_one_way() {
  if (Resident* container = running_container()) {
    const bool outbound = random_.chance(0.5);
    cut(*container, cluster_.random_host(), outbound, !outbound);
  }
}

void Nemesis::partition() {
  const uint64_t sides = random_.draw<uint64_t>();
  const auto side_of = [sides](const Host& host) { return (sides >> host.index) % 2; };
  for (Host& near : cluster_.hosts()) {
    for (Host& far : cluster_.hosts()) {
      if (side_of(near) != side_of(far)) {
        world_.cut(near.machine, far.machine);
        for (Resident* container : near.residents) {
          cut(*container, far, true, true);
        }
      }
    }
  }
}

void Nemesis::cut(Resident& container, Host& host, bool outbound, bool inbound) {
  spdlog::info("FAULT {} {}x{} host{}", container.name(), inbound ? "<" : "", outbound ? ">" : "",
               host.index);
  referee_.note_trouble(host);
  if (outbound) {
    world_.cut(container.machine(), host.machine);
  }
  if (inbound) {
    world_.cut(host.machine, container.machine());
  }
}

void Nemesis::reset_connections() {
  Machine& machine = random_machine();
  spdlog::info("FAULT connections of {} are reset", machine.address(0).to_string());
  machine.reset_connections();
}

void Nemesis::keep_resetting() {
  Machine& machine = random_machine();
  const Duration interval = random_.between(10ms, random_.chance(0.5) ? 100ms : 1500ms);
  spdlog::info("FAULT connections of {} are reset every {} ms", machine.address(0).to_string(),
               interval / 1ms);
  reset_again(machine, interval);
}

void Nemesis::reset_again(Machine& machine, Duration interval) {
  machine.reset_connections();
  world_.after(interval, [this, &machine, interval, heals = heals_] {
    if (heals == heals_) {
      reset_again(machine, interval);
    }
  });
}

void Nemesis::reject() {
  Machine& machine = random_machine();
  spdlog::info("FAULT the firewall of {} rejects", machine.address(0).to_string());
  machine.set_rejecting(true);
  if (random_.chance(0.5)) {
    world_.after(random_.between(0s, 500ms), [&machine] { machine.set_rejecting(false); });
  }
}

void Nemesis::flip_bits() {
  const Machine& machine = random_machine();
  spdlog::info("FAULT the link of {} flips bits", machine.address(0).to_string());
  flip_chances_[&machine] = random_.chance(0.5) ? 0.01 : 0.3;
}

void Nemesis::break_link() {
  const Host& host = cluster_.random_host();
  spdlog::info("FAULT host{} hangs up on every request", host.index);
  hangs_up_ = &host.machine;
  referee_.note_unusable(host);
}

void Nemesis::tamper(const Machine& from, const Machine& to, MutableBytes bytes) {
  if (&to == hangs_up_ && bytes.size() != sizeof(Hello)) {
    bytes[std::min(sizeof(Header), bytes.size() - 1)] ^= std::byte{1};
  }
  for (const Machine* end : {&from, &to}) {
    if (const auto found = flip_chances_.find(end);
        found != flip_chances_.end() && random_.chance(found->second)) {
      bytes[random_.below(bytes.size())] ^= std::byte{1};
    }
  }
}

// Too short for the donor to be taken for silent, and long enough for it to be gone round.
void Nemesis::stall_briefly() {
  if (Host* host = awake_donor()) {
    spdlog::info("FAULT host{} stalls", host->index);
    referee_.note_frozen(*host);
    host->machine.pause();
    world_.after(random_.between(0s, 1s), [this, host] {
      referee_.note_thawed(*host);
      host->machine.resume();
    });
  }
}

void Nemesis::slow_down() {
  Host& host = cluster_.random_host();
  slowness_[&host] = random_.chance(0.5) ? Duration(60ms) : Duration(2s);
  spdlog::info("FAULT host{} is up to {} ms late", host.index, slowness_[&host] / 1ms);
}

void Nemesis::reclaim() {
  if (Host* host = awake_donor()) {
    reclaim_from(*host);
  }
}

void Nemesis::reclaim_together() {
  const double share = random_.chance(0.5) ? 0.5 : 1.0;
  for (Host& host : cluster_.hosts()) {
    if (host.donor && !host.machine.is_paused() && random_.chance(share)) {
      reclaim_from(host);
    }
  }
}

// It reclaims with no help from its disk, or from one of its borrowers.
void Nemesis::corner_a_donor() {
  if (Host* host = awake_donor()) {
    spdlog::info("FAULT the disk of host{} hangs", host->index);
    if (host->options.unsaved_limit != 0) {
      referee_.note_trouble(*host);
    }
    host->machine.disk().set_hung(true);
    pause_container();
    reclaim_from(*host);
  }
}

void Nemesis::reclaim_from(Host& host) {
  const uint64_t bytes = random_.chance(0.5) ? INT64_MAX : random_.below(kMostSlabs * slab_size_);
  spdlog::info("FAULT host{} reclaims {}", host.index, format_size(bytes));
  referee_.reclaim(host, bytes);
}

void Nemesis::change_offer() {
  if (Host* host = awake_donor()) {
    host->donor->set_offer(random_.chance(0.5) ? 0 : random_.below(kMostSlabs) * slab_size_);
  }
}

void Nemesis::drain() {
  if (Host* host = awake_donor()) {
    spdlog::info("FAULT host{} drains", host->index);
    host->donor->drain();
  }
}

void Nemesis::break_donor_disks() {
  for (Host& host : cluster_.hosts()) {
    if (random_.chance(0.4)) {
      spdlog::info("FAULT the disk of host{} fills, fails or hangs", host.index);
      if (host.options.unsaved_limit != 0) {
        referee_.note_trouble(host);
      }
      random_.chance(0.3) ? host.machine.disk().set_hung(true) : break_disk(host.machine.disk());
    }
  }
}

void Nemesis::break_container_disk() {
  if (Resident* container = running_container()) {
    spdlog::info("FAULT the disk of {} fills, fails or hangs", container->name());
    SimulatedDisk& disk = container->machine().disk();
    random_.chance(0.3) ? disk.set_hung(true) : break_disk(disk);
  }
}

void Nemesis::break_disk(SimulatedDisk& disk) {
  if (random_.chance(0.3)) {
    disk.writes_fail = true;
  } else {
    disk.limit = disk.used() + (random_.chance(0.7) ? 0 : random_.below(4) * slab_size_);
  }
}

void Nemesis::end_container() {
  if (Resident* container = running_container()) {
    const bool exits = !container->machine().is_paused() && random_.chance(0.5);
    spdlog::info("FAULT {} {}", container->name(), exits ? "exits" : "is killed");
    exits ? cluster_.exit(*container) : cluster_.kill(*container);
  }
}

Host* Nemesis::awake_donor() {
  Host& host = cluster_.random_host();
  return host.donor && !host.machine.is_paused() ? &host : nullptr;
}

Machine& Nemesis::random_machine() {
  Resident* const container = random_.chance(0.5) ? running_container() : nullptr;
  return container != nullptr ? container->machine() : cluster_.random_host().machine;
}

Resident* Nemesis::running_container() {
  const std::vector<Resident*> running = cluster_.running();
  return running.empty() ? nullptr : running[random_.below(running.size())];
}

}  // namespace spillway::sim
