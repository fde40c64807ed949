#pragma once

#include "pager/process/helper/call_listener.h"
#include "pager/shared/shared_objects.h"

namespace spillway::pager {

// What the pager knows of the container's calls of vmsplice(). A pipe then holds the program's own
// pages, by plain references that stop neither a move nor a punch, and its reader must see what the
// program writes to them. Thread-safe.
class Splices {
 public:
  explicit Splices(const SharedObjects& objects) : objects_(objects) {}

  // Every such call is referred to the pager or refused, from the container's start.
  void begin_listening() { listening_ = true; }
  // A process has joined that may have made one before it got the filter.
  void note_unheard_process() { unheard_process_ = true; }
  bool hears_every_process() const { return listening_ && !unheard_process_; }

  // For a call that has yet to be let through. It may wait for a page. False if the call
  // must be refused: it names more shared memory than an unprivileged pipe can hold, and all that
  // it names would have to stay resident.
  bool admit(const CallListener::Call& call);

  // If not, no pipe held a private page when this was asked.
  bool may_hold_private_pages() const { return !hears_every_process() || any_; }
  // The pages of the region that a call under way may yet take, and that must stay. An eviction
  // must ask once it has begun; a later call takes its pages out of that eviction itself.
  PageSet awaited(const SharedObject& object, uintptr_t base);

 private:
  struct Piece {
    uint64_t inode;
    Range positions;  // Whole pages.
    uint64_t named_bytes;
  };

  static std::vector<Piece> shared_pieces_of(const CallListener::Call& call);
  void forget_ended_calls();

  const SharedObjects& objects_;
  std::atomic<bool> listening_ = false;
  std::atomic<bool> unheard_process_ = false;
  std::atomic<bool> any_ = false;
  std::mutex mutex_;
  std::map<pid_t, std::pair<long, std::vector<Piece>>> last_calls_;  // By thread, with its number.
};

}  // namespace spillway::pager
