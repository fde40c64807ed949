#pragma once

#include <deque>
#include <map>
#include <memory>

#include "env/environment.h"
#include "sim/world/storage.h"
#include "sim/world/world.h"

namespace spillway::sim {

class Connection;

// One process with an IP address, a disk and memory of its own. To crash it, destroy what runs on
// it; to cut its power, isolate it first. It must outlive what runs on it, and the world's running.
class Machine final : public Clock, public Network {
 public:
  Machine(World& world, uint32_t ip);
  ~Machine() override;

  Environment environment() { return {*this, *this, disk_, memory_, world_.random()}; }
  World& world() const { return world_; }
  uint32_t ip() const { return ip_; }
  Address address(uint16_t port) const { return Address::ipv4(ip_, port); }
  SimulatedDisk& disk() { return disk_; }
  SimulatedMemory& memory() { return memory_; }

  // Like SIGSTOP: nothing of the process runs, but its kernel still takes connections and bytes.
  void pause() { paused_ = true; }
  void resume();
  bool is_paused() const { return paused_; }
  // Runs `work` as part of the process: now, or else when that resumes.
  void run(std::function<void()> work);

  void set_isolated(bool isolated) { isolated_ = isolated; }
  bool is_isolated() const { return isolated_; }
  // Both ends of each connection see it break, and what was on its way is lost.
  void reset_connections();
  // Like a firewall's REJECT: its connections break, and new ones are refused either way.
  void set_rejecting(bool rejecting);

  // Its clock gains this many millionths on the world's. Set it before anything runs on it.
  void set_drift(int64_t parts_per_million) { drift_ = parts_per_million; }
  // The world's first instant, from now on, at which this clock reads `local` or later.
  Instant world_time_of(Instant local) const;

  Instant now() const override { return local_time_of(world_.now()); }
  std::unique_ptr<Timer> new_timer(std::function<void()> action) override;
  std::unique_ptr<Stream> connect(const Address& address) override;
  Result<std::unique_ptr<Listener>> listen(const Address& address, Acceptor accept) override;

 private:
  class Port;

  Instant local_time_of(Instant time) const;
  void try_to_connect(const std::shared_ptr<Connection>& connection, const Address& address);
  void remember(const std::shared_ptr<Connection>& connection);

  World& world_;
  uint32_t ip_;
  int64_t drift_ = 0;
  bool paused_ = false;
  bool isolated_ = false;
  bool rejecting_ = false;
  std::deque<std::function<void()>> deferred_;
  std::map<uint16_t, Acceptor> acceptors_;
  std::vector<std::weak_ptr<Connection>> connections_;
  SimulatedDisk disk_;
  SimulatedMemory memory_;
};

}  // namespace spillway::sim
