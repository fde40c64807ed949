#pragma once

#include <functional>
#include <map>
#include <random>
#include <set>

#include "env/clock.h"
#include "env/network.h"
#include "env/random.h"
#include "sim/world/agenda.h"

namespace spillway::sim {

class Machine;

// Not fit for keys, but a seed replays it.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : generator_(seed) {}

  void fill(MutableBytes bytes) override;
  bool chance(double probability);
  Duration between(Duration least, Duration most);

 private:
  std::mt19937_64 generator_;
};

struct NetworkConditions {
  Duration latency = 10us;  // One way.
  Duration jitter = 5us;
  size_t window = 1 * kMiB;      // Bytes that may be sent and not yet received.
  double short_transfers = 0.0;  // The chance that a send or receive moves only some of its bytes.
  Duration retransmission = 200ms;
};

// Simulated time, and the network between machines. All happens on the caller's thread, in an
// order that depends only on the seed. It must outlive its machines.
class World {
 public:
  explicit World(uint64_t seed) : random_(seed) {}

  Instant now() const { return now_; }
  SeededRandom& random() { return random_; }

  // Events at the same time run in the order they were added.
  Agenda::Entry at(Instant when, std::function<void()> event);
  void after(Duration delay, std::function<void()> event) { at(now_ + delay, std::move(event)); }
  void cancel(const Agenda::Entry& event) { agenda_.cancel(event); }

  void run_for(Duration duration);
  // False if `limit` passes first.
  bool run_until(const std::function<bool()>& condition, Duration limit);

  // What `from` sends to `to` is held up, as TCP would, until the path is healed.
  void cut(const Machine& from, const Machine& to) { cuts_.emplace(&from, &to); }
  void heal_cuts() { cuts_.clear(); }
  bool is_cut(const Machine& from, const Machine& to) const;

  NetworkConditions conditions;
  // Cuts, like cut(), all the paths for which it holds.
  std::function<bool(const Machine& from, const Machine& to)> separates;
  // Sees, and may change, everything that is sent.
  std::function<void(const Machine& from, const Machine& to, MutableBytes bytes)> wiretap;
  // How much longer than the latency these bytes take. No delay reorders a connection.
  std::function<Duration(const Machine& from, const Machine& to, Bytes bytes)> hold_up;

  // For Machine.
  std::map<std::array<uint8_t, 16>, Machine*> machines;

 private:
  Instant now_{1h};
  Agenda agenda_;
  SeededRandom random_;
  std::set<std::pair<const Machine*, const Machine*>> cuts_;
};

}  // namespace spillway::sim
