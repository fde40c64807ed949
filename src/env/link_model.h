#pragma once

#include <cstdint>

#include "base/clock.h"
#include "env/address.h"

namespace spillway {

// Makes loopback behave like a network between hosts, for tests and benchmarks. A borrower holds
// each reply back until the model says that it would have arrived, and meanwhile works on.
// Any thread may call it.
class LinkModel {
 public:
  virtual ~LinkModel() = default;

  // The reply to `sent` bytes was `received` bytes long, and really arrived `now`.
  virtual Instant arrival(Instant now, const Site& donor, uint64_t sent, uint64_t received) = 0;
};

}  // namespace spillway
