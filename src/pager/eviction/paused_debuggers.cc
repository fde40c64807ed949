#include "pager/eviction/paused_debuggers.h"

namespace spillway::pager {
namespace {

constexpr Duration kLongestDebuggerPause = 100ms;

}  // namespace

bool PausedDebuggers::pause(const SpaceRegistry::Pointer& space) {
  auto begun = DebuggerPause::begin(space->process());
  if (!begun) {
    return false;
  }
  known_[space] = {begun->debugger(), std::move(begun), monotonic_now()};
  return true;
}

void PausedDebuggers::review() {
  for (auto next = known_.begin(); next != known_.end();) {
    const SpaceRegistry::Pointer space = next->first.lock();
    const auto injected = space ? space->process().injected() : nullptr;
    Debugger& debugger = next->second;
    bool keep = injected && tracer_of(*injected->helper) == debugger.thread;
    if (debugger.pause && monotonic_now() - debugger.since > kLongestDebuggerPause) {
      debugger.pause.reset();
    } else if (keep && !debugger.pause && injected->helper->is_held_up()) {
      keep = pause(space);
    }
    next = keep ? std::next(next) : known_.erase(next);
  }
}

void PausedDebuggers::resume_all() {
  for (auto& [space, debugger] : known_) {
    debugger.pause.reset();
  }
}

}  // namespace spillway::pager
