#pragma once

#include <functional>
#include <initializer_list>
#include <memory>

#include "os/event_loop.h"

namespace spillway {

// Turns signals into callbacks from the event loop. It blocks them in the calling thread for good,
// so start it before any thread that doesn't block them itself.
class SignalWatch {
 public:
  static Result<SignalWatch> start(EventLoop& loop, std::initializer_list<int> signals,
                                   std::function<void(int signal)> on_signal);

 private:
  Fd signals_;
  std::unique_ptr<EventLoop::Watch> watch_;
};

}  // namespace spillway
