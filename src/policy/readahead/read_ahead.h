#pragma once

#include <memory>

#include "policy/pressure.h"

namespace spillway::policy {

// Reads pages back from swap before a host's containers need them: see docs/policy.md. It has
// threads of its own, and no call waits for them. It costs nothing while no container is paging in.
class ReadAhead {
 public:
  ReadAhead();
  ReadAhead(const ReadAhead&) = delete;
  ~ReadAhead();

  // Of these, it serves those that have pages in swap.
  void serve(Containers containers);

 private:
  struct Shared;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace spillway::policy
