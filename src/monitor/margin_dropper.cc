#include "monitor/margin_dropper.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>

#include "limits/holds.h"
#include "os/spawn.h"

namespace spillway::monitor {

MarginDropper::MarginDropper() : program_(std::filesystem::read_symlink("/proc/self/exe")) {}

MarginDropper::~MarginDropper() {
  if (pipe_) {
    limits::drop_all_margins();
  }
  if (child_ != 0) {
    ::kill(child_, SIGKILL);
    ::waitpid(child_, nullptr, 0);
  }
}

void MarginDropper::arm() {
  std::array<int, 2> ends{};
  if ((child_ != 0 && ::waitpid(child_, nullptr, WNOHANG) == 0) ||
      ::pipe2(ends.data(), O_CLOEXEC) < 0) {
    return;
  }
  const std::array passed = {Fd(ends[0])};
  const bool is_first = !std::exchange(pipe_, Fd(ends[1]));
  const Result<pid_t> child = spawn_independent({program_, "swap", "drop-margins"},
                                                open_or_nothing("/dev/null", O_WRONLY), passed);
  child_ = child.value_or(0);
  if (!child && is_first) {
    spdlog::warn("containers keep their memory.high if the agent is killed: {}",
                 child.error().message);
  }
}

void drop_margins_after(const Fd& pipe) {
  std::signal(SIGTERM, SIG_IGN);
  for (char byte = 0; ::read(pipe.get(), &byte, 1) < 0 && errno == EINTR;) {
  }
  limits::drop_all_margins();
}

}  // namespace spillway::monitor
