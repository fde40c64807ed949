#include "pager/process/memory/fault_ring.h"

#include <asm/perf_regs.h>
#include <linux/perf_event.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bits.h"
#include "base/size.h"
#include "os/fd.h"

namespace spillway {
namespace {

// Only the last sample matters, but the kernel interrupts itself each time round.
constexpr uint64_t kSampleBytes = 16 * kPageSize;
constexpr uint64_t kMappedBytes = kPageSize + kSampleBytes;

struct Sample {
  perf_event_header header;
  uint64_t address;
  uint64_t abi;
  decltype(FaultSample::registers) registers;
};
constexpr uint64_t kRegisters = low_bits(PERF_REG_X86_IP) | low_bits(8) << PERF_REG_X86_R8;

}  // namespace

Result<FaultRing> FaultRing::open(pid_t thread) {
  perf_event_attr every_fault{};
  every_fault.size = sizeof every_fault;
  every_fault.type = PERF_TYPE_SOFTWARE;
  every_fault.config = PERF_COUNT_SW_PAGE_FAULTS;
  every_fault.sample_period = 1;
  every_fault.sample_type = PERF_SAMPLE_ADDR | PERF_SAMPLE_REGS_USER;
  every_fault.sample_regs_user = kRegisters;
  every_fault.watermark = 1;
  every_fault.wakeup_watermark = kSampleBytes;
  const Fd counter(static_cast<int>(
      ::syscall(SYS_perf_event_open, &every_fault, thread, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  // The mapping keeps the counter open. Since it is read-only, new samples overwrite old ones.
  void* const ring =
      counter ? ::mmap(nullptr, kMappedBytes, PROT_READ, MAP_SHARED, counter.get(), 0) : MAP_FAILED;
  if (ring == MAP_FAILED) {
    return errno_failure("sample the page faults of thread {}", thread);
  }
  return FaultRing(static_cast<const perf_event_mmap_page*>(ring));
}

void FaultRing::Unmap::operator()(const perf_event_mmap_page* ring) const {
  ::munmap(const_cast<perf_event_mmap_page*>(ring), kMappedBytes);
}

bool FaultRing::has_news() const {
  return __atomic_load_n(&ring_->data_head, __ATOMIC_RELAXED) != seen_;
}

std::optional<FaultSample> FaultRing::latest() {
  const uint64_t end = __atomic_load_n(&ring_->data_head, __ATOMIC_ACQUIRE);
  if (std::exchange(seen_, end) == end || end < sizeof(Sample)) {
    return std::nullopt;
  }
  const auto* const samples = reinterpret_cast<const std::byte*>(ring_.get()) + kPageSize;
  Sample last{};
  const size_t start = (end - sizeof last) % kSampleBytes;
  const size_t unwrapped = std::min(sizeof last, kSampleBytes - start);
  std::memcpy(&last, samples + start, unwrapped);
  std::memcpy(reinterpret_cast<std::byte*>(&last) + unwrapped, samples, sizeof last - unwrapped);
  return last.header.type == PERF_RECORD_SAMPLE && last.header.size == sizeof last
             ? std::optional(FaultSample{last.address, last.registers})
             : std::nullopt;
}

}  // namespace spillway
