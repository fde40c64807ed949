#pragma once

#include "pager/shared/shared_objects.h"

namespace spillway::pager {

// Reads the messages of one process's userfaultfd, and tells the shared objects what they mean for
// them: a write to a protected page, a removal, or a mapping that may lack protection. Each
// ProcessHandle has a copy.
class SharedMessageReader {
 public:
  SharedMessageReader(SharedObjects& objects, const Cgroup& cgroup)
      : objects_(objects), cgroup_(cgroup) {}

  // Reads one. The caller must be the one thread that may read, with ioctls paused. It may give
  // nothing though a message is waiting, and is then called again.
  std::optional<Userfaultfd::Message> operator()(ProcessHandle& process);

 private:
  void apply(const Userfaultfd::Message& event, ProcessHandle& process);

  SharedObjects& objects_;
  const Cgroup& cgroup_;
  // Faults are read before events, and any number may come first. The list is kept meanwhile.
  bool listed_for_event_ = false;
  std::vector<SharedMapping> mappings_;
  // How many objects had been added when those were listed, if that was since the last event.
  std::optional<uint64_t> listed_with_;
};

}  // namespace spillway::pager
