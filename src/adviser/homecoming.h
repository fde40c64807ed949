#pragma once

#include <map>

#include "adviser/record.h"

// What becomes of the paged containers when the host's swap is turned off. Any process may call,
// whether or not their agent runs.
namespace spillway::adviser {

// A container's limit while its pages come home: its total, made so odd that nobody takes it for
// the owner's. So whoever raises the limit to this may be killed at any point.
uint64_t homecoming_limit(const Record& record);
// Whether neither the adviser nor a Homecoming has written this limit.
bool is_owners_limit(const Record& record, uint64_t limit);

// Gives each container of the agent with this socket room for all its pages. They stay paged. The
// adviser leaves them alone while HostOptions::swap_off_pid is locked, and then takes the room
// back.
class Homecoming {
 public:
  explicit Homecoming(const Path& agent_socket);

  // Takes the room back, where no adviser does. It waits for reclaim.
  void call_off() const;

 private:
  struct Former {
    uint64_t limit;
    std::string second_limit;
  };

  bool make_room(const Path& path);

  std::map<Path, Former> former_;
};

// Call it before the record is removed.
void mark_as_released(const Record& record);
// Whether discovery must leave this cgroup alone: it is not to turn the swap on again, nor to take
// the total that the container was left with for its limit.
bool stays_released(const Path& cgroup, bool swap_is_on);

}  // namespace spillway::adviser
