#include "os/descriptors.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "os/log.h"

namespace spillway {
namespace {

constexpr Duration kPatienceAtDescriptorLimit = 10s;
constexpr Duration kShortagePause = 1ms;

std::mutex relief_mutex;
std::function<void()> relief;

bool ask_for_relief() {
  const std::lock_guard lock(relief_mutex);
  if (relief) {
    relief();
  }
  return static_cast<bool>(relief);
}

[[noreturn]] void end_for_want_of_descriptors() {
  static std::atomic<bool> said = false;
  if (!said.exchange(true)) {
    spdlog::critical(
        "killing the container: its pager needs two descriptors for each process, and has run out "
        "at {}; raise the hard limit on open files (ulimit -Hn, or LimitNOFILE)",
        descriptor_limit());
  } else {
    std::this_thread::sleep_for(1s);  // For the thread that is saying it.
  }
  finish_logging();
  ::_exit(1);
}

}  // namespace

int64_t descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<int64_t>(limit.rlim_cur);
}

// The folder's size is the number of descriptors.
int64_t spare_descriptors() {
  struct stat folder {};
  ::stat("/proc/self/fd", &folder);
  return descriptor_limit() - folder.st_size;
}

DescriptorPatience::DescriptorPatience(std::function<void()> relieve) {
  const std::lock_guard lock(relief_mutex);
  relief = std::move(relieve);
}

DescriptorPatience::~DescriptorPatience() {
  const std::lock_guard lock(relief_mutex);
  relief = nullptr;
}

// A shortage of the whole host passes by itself, so that is waited for however long it takes.
long despite_shortage(const std::function<long()>& call) {
  for (Instant since = Instant::max(); true; std::this_thread::sleep_for(kShortagePause)) {
    const long result = call();
    const int error = errno;
    if (result >= 0 || (error != EMFILE && error != ENFILE && error != ENOMEM) ||
        !ask_for_relief()) {
      errno = error;
      return result;
    }
    const Instant now = monotonic_now();
    since = error == EMFILE ? std::min(since, now) : now;
    if (now - since > kPatienceAtDescriptorLimit) {
      end_for_want_of_descriptors();
    }
  }
}

void await_spare_descriptors(int64_t count) {
  despite_shortage([&] {
    const bool enough = spare_descriptors() >= count;
    errno = EMFILE;
    return enough ? 0 : -1;
  });
}

}  // namespace spillway
