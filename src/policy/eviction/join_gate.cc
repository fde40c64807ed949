#include "policy/eviction/join_gate.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <atomic>
#include <cstring>
#include <fstream>
#include <mutex>
#include <optional>

#include "base/text.h"
#include "os/kernel_settings.h"
#include "policy/eviction/joining.h"
#include "policy/region.h"

namespace spillway::policy {
namespace {

constexpr Duration kJoinCheckInterval = 1s;

struct HugeBytes {
  uint64_t mapped = 0;
  uint64_t droppable = 0;  // What reclaim would take for given back, and not written to since.
};

HugeBytes count_huge_bytes(const void* mapping) {
  const std::string heading = fmt::format("{:08x}-", reinterpret_cast<uintptr_t>(mapping));
  std::ifstream smaps("/proc/self/smaps");
  std::string line;
  while (std::getline(smaps, line) && !line.starts_with(heading)) {
  }
  std::string entry;
  while (std::getline(smaps, line) && !line.starts_with("VmFlags:")) {
    entry += line + '\n';
  }
  return {number_after(entry, "AnonHugePages:").value_or(0) * kKiB,
          number_after(entry, "LazyFree:").value_or(0) * kKiB};
}

// It asks the kernel what reclaim would do, since real reclaim could send the page to swap.
Result<bool> keeps_reused_page(void* page) {
  if (::mprotect(page, kRegionBytes, PROT_READ | PROT_WRITE) < 0 ||
      ::munlock(page, kRegionBytes) < 0 || ::madvise(page, kRegionBytes, MADV_HUGEPAGE) < 0) {
    return errno_failure("ask for a huge page");
  }
  std::memset(page, 1, kRegionBytes);
  if (::madvise(page, kRegionBytes, kAdviceCollapse) < 0) {
    return errno_failure("join a huge page, which needs Linux 6.1");
  }
  if (::madvise(page, kRegionBytes, MADV_FREE) < 0 ||
      count_huge_bytes(page).droppable != kRegionBytes) {
    return failure("a huge page could not be given back");
  }
  std::memset(page, 2, kRegionBytes);
  if (::mprotect(page, kRegionBytes, PROT_READ) < 0) {
    return errno_failure("protect a huge page");
  }
  const HugeBytes left = count_huge_bytes(page);
  if (left.mapped != kRegionBytes) {
    return failure("a huge page did not stay whole");
  }
  return left.droppable == 0;
}

Result<bool> test_kernel() {
  // A low address comes first in smaps, so the kernel need not count a donor's slabs to get there.
  constexpr size_t kBytes = 2 * kRegionBytes;
  void* const space =
      ::mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
  if (space == MAP_FAILED) {
    return errno_failure("map a huge page");
  }
  const uintptr_t page = round_up(reinterpret_cast<uintptr_t>(space), kRegionBytes);
  Result<bool> is_sound = keeps_reused_page(reinterpret_cast<void*>(page));
  ::munmap(space, kBytes);
  return is_sound;
}

}  // namespace

Status check_huge_page_settings() {
  const Path folder = "/sys/kernel/mm/transparent_hugepage";
  const std::string all_sizes = read_kernel_setting(folder / "enabled");
  if ((all_sizes != "always" && all_sizes != "madvise") ||
      read_kernel_setting(folder / "hugepages-2048kB/enabled") == "never") {
    return failure("this host's transparent huge pages are off");
  }
  return {};
}

Status check_joins() {
  enum class Kernel : uint8_t { kUntested, kSound, kFaulty };
  static std::atomic<Kernel> kernel = Kernel::kUntested;
  TRY(check_huge_page_settings());
  if (kernel == Kernel::kUntested) {
    const Result<bool> is_sound = test_kernel();
    if (!is_sound) {
      return failure("the kernel could not be tested: {}", is_sound.error().message);
    }
    kernel = *is_sound ? Kernel::kSound : Kernel::kFaulty;
  }
  if (kernel == Kernel::kFaulty) {
    return failure("this kernel can lose the contents of a huge page after MADV_FREE");
  }
  return {};
}

struct JoinGate::Verdict {
  std::mutex mutex;
  std::optional<Status> latest;
};

JoinGate::JoinGate(AdviceQueue& checks) : checks_(checks), verdict_(std::make_shared<Verdict>()) {}

bool JoinGate::is_open(Instant now) {
  if (now >= next_check_) {
    next_check_ = now + kJoinCheckInterval;
    checks_.add(now, [verdict = verdict_] {
      Status checked = check_joins();
      const std::lock_guard lock(verdict->mutex);
      verdict->latest = std::move(checked);
    });
  }
  std::unique_lock lock(verdict_->mutex);
  const std::optional<Status> latest = verdict_->latest;
  lock.unlock();
  if (!latest) {
    return false;
  }
  const std::string reason = *latest ? "" : latest->error().message;
  if (std::exchange(logged_, reason) != reason) {
    spdlog::info("{}", reason.empty() ? "pages may be joined before they leave"
                                      : "no pages are joined before they leave, since " + reason);
  }
  return reason.empty();
}

}  // namespace spillway::policy
