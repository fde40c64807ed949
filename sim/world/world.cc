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

Agenda::Entry World::at(Instant when, std::function<void()> event) {
  return agenda_.add(std::max(when, now_), std::move(event));
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Instant end = now_ + limit;
  while (!condition()) {
    const Instant next = agenda_.next_time();
    now_ = std::min(next, end);
    if (next > end) {
      return false;
    }
    agenda_.take()();
  }
  return true;
}

bool World::is_cut(const Machine& from, const Machine& to) const {
  return from.is_isolated() || to.is_isolated() || cuts_.contains({&from, &to}) ||
         (separates && separates(from, to));
}

}  // namespace spillway::sim
