#pragma once

#include "base/result.h"
#include "os/fd.h"

namespace spillway::bench {

// The two ends of a TCP connection over loopback. Both block.
struct Pair {
  Fd client;
  Fd server;
};

Result<Pair> connect_pair();

}  // namespace spillway::bench
