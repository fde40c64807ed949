#include "sim/world/world.h"

#include <cstring>

#include "sim/world/machine.h"

namespace spillway::sim {

void SeededRandom::fill(MutableBytes bytes) {
  for (size_t at = 0; at < bytes.size(); at += sizeof(uint64_t)) {
    const uint64_t word = generator_();
    std::memcpy(&bytes[at], &word, std::min(sizeof word, bytes.size() - at));
  }
}

bool SeededRandom::chance(double probability) {
  return probability > 0 && static_cast<double>(generator_()) < probability * 0x1p64;
}

Duration SeededRandom::between(Duration least, Duration most) {
  return least + Duration(below((most - least).count() + 1));
}

World::Events::iterator World::at(Instant when, std::function<void()> event) {
  return events_.emplace(std::max(when, now_), std::move(event));
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Instant end = now_ + limit;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > end) {
      now_ = end;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

bool World::is_cut(const Machine& from, const Machine& to) const {
  return from.is_isolated() || to.is_isolated() || cuts_.contains({&from, &to});
}

}  // namespace spillway::sim
