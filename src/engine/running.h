#pragma once

// The steps of `run` that come before and after its job.

#include <nlohmann/json.hpp>

#include "container/supervision/job.h"
#include "engine/options.h"

namespace spillway::engine {

// Makes the job's cgroup, holds its claim while `body` runs, and removes it. Gives what that gave.
Result<int> in_new_cgroup(const RunOptions& options,
                          const std::function<Result<int>(const Cgroup&)>& body);

struct FinishedJob {
  Job::Outcome outcome;
  Duration wall;
  bool killed = false;  // By Spillway.
  std::string summary;  // A line for a terminal, or nothing.
  // The keys of the report that are known. The others are null.
  nlohmann::ordered_json figures;
};

// Prints the summary and writes the report, where they are wanted. Gives the wait status.
Result<int> finish(const RunOptions& options, const FinishedJob& job);

}  // namespace spillway::engine
