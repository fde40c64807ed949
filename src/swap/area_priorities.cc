#include "swap/area_priorities.h"

#include <fcntl.h>

#include "base/size.h"
#include "base/text.h"
#include "os/file.h"
#include "os/threads.h"

namespace spillway::swap {
namespace {

// More than programs can take between two readings.
constexpr uint64_t kLeastPlenty = 4 * kGiB;
constexpr uint64_t kPlentyDivisor = 8;
constexpr Duration kTolerableWait = RealTimeNeed::kInterval / 4;
constexpr int kTolerableWaitsPerRun = 3;
constexpr Duration kNeedLasts = 5s;
constexpr int kLowestNice = -20;

// The start of a file in /proc. The kernel allocates only for a descriptor's first read.
template <size_t kSize>
std::string_view read_start_of(const Fd& file, std::array<char, kSize>& buffer) {
  const ssize_t size = ::pread(file.get(), buffer.data(), buffer.size(), 0);
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))};
}

}  // namespace

bool RealTimeNeed::is_starved(Duration ran, Duration waited) {
  return waited > kTolerableWait && waited > kTolerableWaitsPerRun * ran;
}

bool RealTimeNeed::is_needed(Instant now, const Reading& reading) {
  if (reading.available_bytes < std::max(reading.total_bytes / kPlentyDivisor, kLeastPlenty) ||
      reading.is_a_thread_starved) {
    needed_until_ = now + kNeedLasts;
  }
  return now < needed_until_;
}

Status AreaPriorities::start() {
  TRY_ASSIGN(meminfo_, open_file("/proc/meminfo", O_RDONLY));
  // Where the kernel shares processors out by session, a thread's own nice value is not enough.
  if (::getsid(0) == ::getpid()) {
    std::ignore = write_file("/proc/self/autogroup", std::to_string(kLowestNice));
  }
  start_thread("swap-priorities", [this] { watch(); }).detach();
  return {};
}

void AreaPriorities::enlist_this_thread() {
  Fd statistics = open_or_nothing("/proc/thread-self/schedstat", O_RDONLY);
  if (!statistics || ::sched_getscheduler(0) != SCHED_RR) {
    return;
  }
  Thread& thread = threads_.at(enlisted_++);
  thread.statistics = std::move(statistics);
  thread.has_been_starved();
  thread.id = ::gettid();
}

void AreaPriorities::watch() {
  // The areas' threads may be spinning in the kernel for want of memory.
  constexpr sched_param kAboveAreas{.sched_priority = 2};
  ::sched_setscheduler(0, SCHED_RR, &kAboveAreas);
  for (RealTimeNeed need; true; std::this_thread::sleep_for(RealTimeNeed::kInterval)) {
    const bool is_needed = need.is_needed(monotonic_now(), read());
    for (Thread& thread : threads_) {
      if (thread.id != 0) {
        thread.set_real_time(is_needed);
      }
    }
  }
}

RealTimeNeed::Reading AreaPriorities::read() {
  std::array<char, 256> buffer{};
  const std::string_view text = read_start_of(meminfo_, buffer);
  RealTimeNeed::Reading reading{number_after(text, "MemTotal:").value_or(0) * kKiB,
                                number_after(text, "MemAvailable:").value_or(0) * kKiB};
  for (Thread& thread : threads_) {
    if (thread.id != 0) {
      reading.is_a_thread_starved |= thread.has_been_starved();
    }
  }
  return reading;
}

// The file has nanoseconds on a processor, and then those spent waiting for one.
bool AreaPriorities::Thread::has_been_starved() {
  std::array<char, 64> buffer{};
  const std::string_view text = read_start_of(statistics, buffer);
  const Duration ran_before = std::exchange(ran, 1ns * to_number(text));
  const Duration waited_before = std::exchange(waited, 1ns * number_after(text, " ").value_or(0));
  return RealTimeNeed::is_starved(ran - ran_before, waited - waited_before);
}

void AreaPriorities::Thread::set_real_time(bool wanted) {
  static constexpr SchedulingAttributes kRealTime{.policy = SCHED_RR, .priority = 1};
  // The lowest nice value and the shortest time slice get it a processor as soon as it wakes.
  static constexpr SchedulingAttributes kFavoured{.nice = kLowestNice,
                                                  .slice_nanoseconds = 100'000};
  if (wanted != is_real_time &&
      ::syscall(SYS_sched_setattr, id.load(), wanted ? &kRealTime : &kFavoured, 0) == 0) {
    is_real_time = wanted;
  }
}

}  // namespace spillway::swap
