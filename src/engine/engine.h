#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/cpus.h"
#include "borrower/borrower.h"
#include "engine/sizes.h"

namespace spillway::engine {

// What `run` and `attach` have in common.
struct PagingOptions {
  BorrowerOptions borrower;
  // The rest mean something only to the pager: see pager/options.h.
  Cpus pager_cpus;
  bool trust_io_uring = false;
  bool partial_cores = false;
};

struct RunOptions : PagingOptions {
  uint64_t memory = 0;
  uint64_t total = 0;  // Zero for none.
  Path report;
  Path trace;
  bool demand_only = false;
  std::vector<std::string> command;
};

struct AttachOptions : PagingOptions {
  Path cgroup;
  Path bundle;
  Path termination_log;  // From the bundle.
  uint32_t first_process = 0;
  Sizes sizes;
};

// One way to page a container, as `run` and `attach` see it. The host's agent says which. Both
// calls block signals for good, and need the process to have no thread that takes them.
class Engine {
 public:
  virtual ~Engine() = default;

  // Runs the command in a new cgroup until all that it started has ended, and writes any report.
  // Gives the wait status that our own caller should see.
  virtual Result<int> run(const RunOptions& options) = 0;

  // Pages a container until it ends or a signal has it let go. Calls `attached` once it has begun.
  virtual Status attach(const AttachOptions& options, const std::function<void()>& attached) = 0;
};

// For as long as it exists, it undoes what an engine's killed processes have left on the host.
class Cleanup {
 public:
  virtual ~Cleanup() = default;
};

}  // namespace spillway::engine
