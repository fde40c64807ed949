#pragma once

#include "env/clock.h"
#include "env/disk.h"
#include "env/link_model.h"
#include "env/memory.h"
#include "env/network.h"
#include "env/random.h"
#include "env/state_store.h"

namespace spillway {

// All that a donor or a volume knows of the world, so that the same code runs on a real host and
// in a seeded simulation. Every callback comes from one event loop, one at a time. The parts must
// outlive whatever they are given to.
struct Environment {
  Clock& clock;
  Network& network;
  Disk& disk;
  Memory& memory;
  Random& random;
  LinkModel* link_model = nullptr;  // None in production.
  StateStore* state = nullptr;      // None unless its one volume is to outlast the process.
};

}  // namespace spillway
