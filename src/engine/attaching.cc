#include "engine/attaching.h"

#include <spdlog/spdlog.h>

namespace spillway::engine {
namespace {

// Container engines name things by 64 hexadecimal digits, and show people the first twelve.
std::string shorten_ids(std::string name) {
  constexpr size_t kIdDigits = 64;
  constexpr size_t kDigitsShown = 12;
  for (size_t at = 0; at + kIdDigits <= name.size(); ++at) {
    if (name.find_first_not_of("0123456789abcdef", at) >= at + kIdDigits) {
      name.erase(at + kDigitsShown, kIdDigits - kDigitsShown);
    }
  }
  return name;
}

}  // namespace

std::string container_name(std::string given, const PodContainer& pod, const Path& cgroup) {
  std::string name = std::move(given);
  if (name.empty() && !pod.empty()) {
    name = pod.full_name();
  } else if (name.empty()) {
    std::error_code gone;
    const Path path = std::filesystem::canonical(cgroup, gone);
    // That is what crun calls a cgroup that it makes inside the one with the container's name.
    name = (path.filename() == "container" ? path.parent_path() : path).filename();
  }
  return shorten_ids(name.ends_with(".scope") ? Path(name).stem().string() : name);
}

Result<uint64_t> limit_of(const Cgroup& cgroup) {
  if (const std::optional<uint64_t> limit = cgroup.limit()) {
    return *limit;
  }
  return failure("{} has no memory limit; set one first", cgroup.path().string());
}

sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, signal);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

void serve(const Cgroup& cgroup, const Attachment& attachment, const sigset_t& stop_signals) {
  const timespec interval{.tv_nsec = Duration(250ms).count()};
  for (bool inhabited = false; true;) {
    const bool empty = attachment.is_empty();
    if (empty && (inhabited || cgroup.removed())) {
      spdlog::info("the container has ended");
      return;
    }
    inhabited |= !empty;
    if (::sigtimedwait(&stop_signals, nullptr, &interval) > 0) {
      const Status let_go = attachment.let_go();
      if (let_go) {
        spdlog::info("every page is resident again; letting go");
        return;
      }
      spdlog::error("cannot let go of the container: {}", let_go.error().message);
    }
  }
}

}  // namespace spillway::engine
