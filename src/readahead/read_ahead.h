#pragma once

#include <map>
#include <memory>

#include "os/file.h"
#include "readahead/pressure.h"

namespace spillway::readahead {

// Reads pages back from swap before a host's containers need them: see docs/read-ahead.md. It has
// threads of its own, and no call waits for them. It costs nothing while no container is paging in.
class ReadAhead {
 public:
  // The cgroups that have pages in swap.
  using Containers = std::map<Path, Pressure>;

  ReadAhead();
  ReadAhead(const ReadAhead&) = delete;
  ~ReadAhead();

  void serve(Containers containers);

 private:
  struct Shared;
  const std::shared_ptr<Shared> shared_;
};

}  // namespace spillway::readahead
