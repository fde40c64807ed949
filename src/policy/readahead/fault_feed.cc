#include "policy/readahead/fault_feed.h"

#include <linux/perf_event.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <atomic>
#include <cstring>

#include "base/size.h"

namespace spillway::policy {
namespace {

constexpr size_t kRingBytes = 32 * kPageSize;

struct Sample {
  perf_event_header header;
  uint32_t process;
  uint32_t thread;
  uint64_t address;
  uint64_t counter;
};

Fd open_counter(int processor, bool of_major_faults) {
  perf_event_attr counter{};
  counter.size = sizeof counter;
  counter.type = PERF_TYPE_SOFTWARE;
  counter.config = of_major_faults ? PERF_COUNT_SW_PAGE_FAULTS_MAJ : PERF_COUNT_SW_PAGE_FAULTS_MIN;
  counter.sample_period = of_major_faults ? 1 : kMinorFaultPeriod;
  // Only the size of its samples tells one counter from the other.
  counter.sample_type = PERF_SAMPLE_TID | PERF_SAMPLE_ADDR | (of_major_faults ? PERF_SAMPLE_ID : 0);
  counter.wakeup_events = of_major_faults ? 1 : 0;
  return Fd(static_cast<int>(
      ::syscall(SYS_perf_event_open, &counter, -1, processor, -1, PERF_FLAG_FD_CLOEXEC)));
}

}  // namespace

Result<FaultFeed> FaultFeed::open() {
  FaultFeed feed;
  feed.poller_ = Fd(::epoll_create1(EPOLL_CLOEXEC));
  for (int processor = 0; processor < ::get_nprocs_conf(); ++processor) {
    TRY(feed.add_processor(processor));
  }
  return feed;
}

Status FaultFeed::add_processor(int number) {
  Processor added{.major_faults = open_counter(number, true)};
  if (!added.major_faults) {
    const bool is_offline = errno == ENODEV;
    return is_offline ? Status() : errno_failure("sample page faults");
  }
  void* const ring = ::mmap(nullptr, kPageSize + kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                            added.major_faults.get(), 0);
  if (ring == MAP_FAILED) {
    return errno_failure("map the samples of page faults");
  }
  added.ring.reset(static_cast<perf_event_mmap_page*>(ring));
  added.minor_faults = open_counter(number, false);
  epoll_event readable{.events = EPOLLIN};
  if (!added.minor_faults ||
      ::ioctl(added.minor_faults.get(), PERF_EVENT_IOC_SET_OUTPUT, added.major_faults.get()) < 0 ||
      ::epoll_ctl(poller_.get(), EPOLL_CTL_ADD, added.major_faults.get(), &readable) < 0) {
    return errno_failure("sample minor page faults");
  }
  processors_.push_back(std::move(added));
  return {};
}

void FaultFeed::Unmap::operator()(perf_event_mmap_page* ring) const {
  ::munmap(ring, kPageSize + kRingBytes);
}

const std::vector<Fault>& FaultFeed::take(Duration patience) {
  const timespec timeout = {patience / 1s, (patience % 1s) / 1ns};
  std::array<epoll_event, 64> ready;
  ::epoll_pwait2(poller_.get(), ready.data(), ready.size(), &timeout, nullptr);
  faults_.clear();
  for (const Processor& processor : processors_) {
    drain(*processor.ring);
  }
  return faults_;
}

void FaultFeed::drain(perf_event_mmap_page& ring) {
  const auto* const bytes = reinterpret_cast<const std::byte*>(&ring) + kPageSize;
  const uint64_t end = std::atomic_ref(ring.data_head).load(std::memory_order_acquire);
  Sample sample{};
  for (uint64_t next = ring.data_tail; next < end; next += sample.header.size) {
    const size_t start = next % kRingBytes;
    const size_t unwrapped = std::min(sizeof sample, kRingBytes - start);
    std::memcpy(&sample, bytes + start, unwrapped);
    std::memcpy(reinterpret_cast<std::byte*>(&sample) + unwrapped, bytes,
                sizeof sample - unwrapped);
    if (sample.header.type == PERF_RECORD_SAMPLE) {
      faults_.push_back({.process = static_cast<pid_t>(sample.process),
                         .address = sample.address,
                         .is_major = sample.header.size == sizeof sample});
    }
  }
  std::atomic_ref(ring.data_tail).store(end, std::memory_order_release);
}

}  // namespace spillway::policy
