#pragma once

#include <string>

#include "base/histogram.h"
#include "cli/command.h"

namespace spillway::bench {

// Each prints JSON, for the benchmarks and tests to read.
void add_raw_command(Command program);
void add_library_command(Command program);
void add_block_command(Command program);
void add_load_command(Command program);
void add_freeing_command(Command program);
void add_sending_command(Command program);

// An object with the count and the quantiles in microseconds.
std::string to_json(const Histogram& latencies);

}  // namespace spillway::bench
