#pragma once

#include <map>

#include "pager/eviction/helper_tracer.h"
#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// The debuggers that are paused so that pages can leave the processes that they hold. One that has
// been paused once is paused again as soon as it holds up an eviction. Not thread-safe.
class PausedDebuggers {
 public:
  // Whether the debugger of this process is paused now.
  bool pause(const SpaceRegistry::Pointer& space);
  // Call it often while memory is short. It ends long pauses too, so that debuggers get on.
  void review();
  void resume_all();

 private:
  struct Debugger {
    pid_t thread = 0;
    std::unique_ptr<DebuggerPause> pause;
    Instant since{};
  };

  std::map<std::weak_ptr<PagedSpace>, Debugger, std::owner_less<>> known_;
};

}  // namespace spillway::pager
