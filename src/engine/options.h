#pragma once

#include <string>
#include <vector>

#include "borrower/borrower.h"
#include "control/messages.h"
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
  Sizes sizes;
};

inline AttachRequest request_for(const Cgroup& cgroup, const BorrowerOptions& options,
                                 Supervisor by) {
  return {.cgroup = std::filesystem::absolute(cgroup.path()),
          .cgroup_id = cgroup.id(),
          .name = options.name,
          .protection = options.protection ? options.protection->to_string() : "",
          .borrow_limit = options.borrow_limit,
          .disk_limit = options.disk_limit,
          .supervisor = by};
}

}  // namespace spillway::engine
