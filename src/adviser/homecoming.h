#pragma once

#include <map>

#include "adviser/record.h"

// What becomes of the paged containers while the host's swap is turned off. Any process may call,
// whether or not their agent runs.
namespace spillway::adviser {

// A container's limit while its pages come home: its total, made so odd that nobody takes it for
// the owner's. So whoever raises the limit to this may be killed at any point.
uint64_t homecoming_limit(const Record& record);
// And afterwards, so that it can run to its end without swap.
uint64_t total_limit(const Record& record);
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

}  // namespace spillway::adviser
