#include "monitor/limit_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <thread>

#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/cgroup_files.h"
#include "os/swap_safety.h"

namespace spillway::monitor {
namespace {

// A called loan has 2 s to leave, and one thread reclaims about half a GiB a second.
constexpr uint64_t kMostWriterThreads = 4;
constexpr uint64_t kBytesForEachWriterThread = 16 * kMiB;
// Cgroup v1 takes a lower limit only once usage is under it, so a busy container needs short steps.
constexpr uint64_t kStepOnVersion1 = 512 * kKiB;
// On cgroup v2 each thread would otherwise reclaim the whole excess.
constexpr uint64_t kStepOnVersion2 = 4 * kMiB;
constexpr uint64_t kGrowthDuringAWrite = 4 * kMiB;
constexpr Duration kRestAfterRefusal = 5ms;
constexpr Duration kTimeForAThreadToWrite = 100ms;

const char* written_file_on(int cgroup_version) {
  return cgroup_version == 2 ? kMemoryHigh : kMemoryLimit;
}

void wait_briefly_while(const std::function<bool()>& condition) {
  const Instant deadline = monotonic_now() + kTimeForAThreadToWrite;
  while (condition() && monotonic_now() < deadline) {
    std::this_thread::sleep_for(100us);
  }
}

}  // namespace

// The threads have descriptors of their own, so they can use no Cgroup.
struct LimitWriter::Shared {
  const Path path;
  const uint64_t id;
  const int version;
  std::atomic<uint64_t> wanted = 0;
  std::atomic<Pace> pace = Pace::kAtOnce;
  std::atomic<unsigned> threads = 0;
  std::atomic<bool> is_abandoned = false;

  void lower() {
    const Fd file = open_or_nothing(path / written_file_on(version), O_WRONLY);
    struct stat folder {};
    if (!file || ::stat(path.c_str(), &folder) < 0 || folder.st_ino != id) {
      return;
    }
    while (!is_abandoned) {
      const uint64_t step = next_step();
      const std::string text = format_limit(step);
      const bool is_written = ::pwrite(file.get(), text.data(), text.size(), 0) >= 0;
      if (is_written ? step == wanted : errno == ENODEV) {
        return;
      }
      if (!is_written) {
        std::this_thread::sleep_for(kRestAfterRefusal);
      } else if (version == 2 && read_usage() >= step + kStepOnVersion2) {
        pace = Pace::kAtOnce;  // Nothing leaves, so no further step would be lower.
      }
    }
  }

  uint64_t read_usage() const {
    return to_number(
        read_setting(path / (version == 2 ? "memory.current" : "memory.usage_in_bytes")));
  }

  uint64_t next_step() const {
    if (pace == Pace::kAtOnce) {
      return wanted;
    }
    const uint64_t step =
        minus_or_zero(read_usage(), version == 2 ? kStepOnVersion2 : kStepOnVersion1);
    return std::max(wanted.load(), std::min(step, read_limit(path / written_file_on(version))));
  }
};

LimitWriter::LimitWriter(const Cgroup& cgroup)
    : cgroup_(cgroup), shared_(new Shared{cgroup.path(), cgroup.id(), cgroup.version()}) {}

LimitWriter::~LimitWriter() {
  stop();
}

uint64_t LimitWriter::read() const {
  return read_limit(cgroup_.folder() / written_file_on(cgroup_.version()));
}

bool LimitWriter::is_busy() const {
  return shared_->threads != 0;
}

void LimitWriter::set(uint64_t bytes, Pace pace) {
  shared_->pace = pace;
  shared_->wanted = bytes;
  const uint64_t usage = cgroup_.usage();
  const bool seems_to_fit = usage + kGrowthDuringAWrite <= bytes;
  // The present value holds the cgroup back meanwhile, so this write does not reclaim.
  if (bytes >= read() && (seems_to_fit || cgroup_.version() == 1)) {
    (void)write_limit(cgroup_.folder() / written_file_on(cgroup_.version()), bytes);
    return;
  }
  const uint64_t sharing =
      pace == Pace::kAtOnce ? 1 : minus_or_zero(usage, bytes) / kBytesForEachWriterThread + 1;
  // One that is still reclaiming for an earlier value should not delay a value that needs none.
  const uint64_t threads =
      std::min<uint64_t>(seems_to_fit ? shared_->threads + 1 : sharing, kMostWriterThreads);
  while (shared_->threads < threads) {
    ++shared_->threads;
    start_thread_that_may_wait_for_swap("limit-writer", [shared = shared_] {
      shared->lower();
      --shared->threads;
    });
  }
  if (seems_to_fit) {
    wait_briefly_while([&] { return is_busy(); });
  }
}

// The kernel stores a memory.high before it reclaims, so a write that waits changes nothing more.
void LimitWriter::stop() {
  if (!shared_->is_abandoned.exchange(true)) {
    wait_briefly_while([&] { return is_busy() && read() != shared_->wanted; });
  }
}

}  // namespace spillway::monitor
