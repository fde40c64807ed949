#pragma once

#include <string>
#include <vector>

#include "borrower/borrower.h"
#include "engine/sizes.h"

namespace spillway::engine {

struct RunOptions {
  BorrowerOptions borrower;
  uint64_t memory = 0;
  uint64_t total = 0;  // Zero for none.
  Path report;
  std::vector<std::string> command;
};

struct AttachOptions {
  BorrowerOptions borrower;
  Path cgroup;
  Path bundle;
  Sizes sizes;
};

}  // namespace spillway::engine
