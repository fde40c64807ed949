#pragma once

#include "pager/shared/shared_objects.h"

namespace spillway::pager {

// Reads the messages of one process's userfaultfd, and tells the shared objects what they mean for
// them: a write to a protected page, a removal, or a mapping that may lack protection. Each
// ProcessHandle has a copy.
//
// MADV_REMOVE empties shared pages and MADV_DONTNEED leaves them as they are, yet both send the
// same event. So the threads are asked for their advice before it is read. If no thread accounts
// for it, the pages concerned that are out count as lost.
class SharedMessageReader {
 public:
  // What the threads that wait for their events to be read have called.
  struct WaitingCalls {
    bool any = false;
    std::vector<Range> removals;
    std::vector<Range> other_advice;
    bool complete = true;  // A thread that runs does not say what call it is in.
  };

  explicit SharedMessageReader(SharedObjects& objects) : objects_(objects) {}

  // Reads one. The caller must be the one thread that may read, with ioctls paused. It may give
  // nothing though a message is waiting, and is then called again.
  std::optional<Userfaultfd::Message> operator()(ProcessHandle& process);

 private:
  void list_mappings(const MemoryView* view);
  void apply(const Userfaultfd::Message& event, pid_t process);
  void apply_unlisted(const Userfaultfd::Message& event, ProcessHandle& process);

  SharedObjects& objects_;
  // Faults are read before events, and any number may come first. These are kept meanwhile.
  std::optional<WaitingCalls> calls_;
  bool surprised_ = false;  // No event was on its way, so no thread was asked.
  std::vector<SharedMapping> mappings_;
  // How many objects had been added when those were listed, if that was since the last event.
  std::optional<uint64_t> listed_with_;
};

}  // namespace spillway::pager
