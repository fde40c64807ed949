#include "swap/oom_watchdog.h"

#include <fcntl.h>

#include <cstring>

#include "base/size.h"
#include "base/text.h"
#include "os/file.h"
#include "os/threads.h"
#include "swap/file_end.h"

namespace spillway::swap {
namespace {

constexpr Duration kWatchdogTick = 100ms;
constexpr Duration kVictimsRenewal = 10s;
constexpr Duration kVictimsRenewalWhenShort = 500ms;

// Only a real-time thread may use the kernel's reserve. The areas' threads have priority 1, and may
// be spinning in the kernel for want of memory.
enum class WatchdogPriority : uint8_t { kOrdinary = 0, kAsAreas = 1, kAboveAreas = 2 };

void set_priority(pthread_t thread, WatchdogPriority priority) {
  const sched_param parameters{.sched_priority = static_cast<int>(priority)};
  ::pthread_setschedparam(thread, priority == WatchdogPriority::kOrdinary ? SCHED_OTHER : SCHED_RR,
                          &parameters);
}

[[gnu::noinline]] void make_stack_resident() {
  std::array<char, 64 * kKiB> stack{};
  ::explicit_bzero(stack.data(), stack.size());
}

// Of the lines of /proc/vmstat that begin so.
uint64_t sum_of_counters(std::string_view text, std::initializer_list<std::string_view> starts) {
  uint64_t sum = 0;
  for (const std::string_view start : starts) {
    for (size_t at = text.find(start); at != std::string_view::npos;
         at = text.find(start, at + 1)) {
      sum += number_after(text.substr(at), " ").value_or(0);
    }
  }
  return sum;
}

}  // namespace

Status OomWatchdog::start() {
  TRY_ASSIGN(meminfo_, open_file("/proc/meminfo", O_RDONLY));
  TRY_ASSIGN(vmstat_, open_file("/proc/vmstat", O_RDONLY));
  start_thread("oom-counter", [this] { count(); }).detach();
  std::thread gatherer = start_thread("oom-gatherer", [this] { gather(); });
  start_thread(kThreadName, [this, other = gatherer.native_handle()] { watch(other); }).detach();
  gatherer.detach();
  return {};
}

void OomWatchdog::arm() {
  is_armed_ = true;
  is_armed_.notify_all();
}

void OomWatchdog::gather() {
  make_stack_resident();
  is_armed_.wait(false);
  Instant chosen_at = Instant::min();
  uint64_t most_available = 0;  // Since then.
  for (; true; std::this_thread::sleep_for(kWatchdogTick)) {
    const bool is_short = is_short_;
    const uint64_t available = available_bytes_;
    most_available = std::max(most_available, available);
    // However fast a new process eats the memory, it is among the victims before all has gone.
    if (has_killed_.exchange(false) || (!is_short && available < most_available / 4 * 3) ||
        monotonic_now() > chosen_at + (is_short ? kVictimsRenewalWhenShort : kVictimsRenewal)) {
      victims_.choose();
      chosen_at = monotonic_now();
      most_available = available;
    }
  }
}

void OomWatchdog::count() {
  set_priority(::pthread_self(), WatchdogPriority::kAsAreas);
  make_stack_resident();
  std::array<char, 16 * kKiB> buffer{};
  read_end_of(vmstat_, buffer);  // The kernel allocates more for a descriptor's first read.
  is_armed_.wait(false);
  for (; true; std::this_thread::sleep_for(kWatchdogTick)) {
    const std::string_view text = read_end_of(vmstat_, buffer);
    if (!text.empty()) {
      reclaimed_bytes_ =
          kPageSize * sum_of_counters(text, {"\npgsteal_kswapd", "\npgsteal_direct"});
      paged_in_bytes_ = kPageSize * sum_of_counters(text, {"\npswpin "});
      kernel_kills_ = sum_of_counters(text, {"\noom_kill "});
      allocation_stalls_ = sum_of_counters(text, {"\nallocstall"});
    }
  }
}

void OomWatchdog::watch(pthread_t gatherer) {
  set_priority(::pthread_self(), WatchdogPriority::kAboveAreas);
  set_priority(gatherer, WatchdogPriority::kOrdinary);
  make_stack_resident();
  read_host();  // The kernel allocates for a descriptor's first read.
  is_armed_.wait(false);
  for (ShortagePolicy policy; true; std::this_thread::sleep_for(kWatchdogTick)) {
    const HostReading host = read_host();
    const ShortageResponse response = policy.respond(host);
    available_bytes_ = host.available_bytes;
    if (is_short_.exchange(response.is_short) != response.is_short) {
      set_priority(gatherer, is_short_ ? WatchdogPriority::kAsAreas : WatchdogPriority::kOrdinary);
    }
    // First, since freeing the victim's memory can wait for a thread that waits for the device.
    write_terms_.window = response.write_window;
    write_terms_.patience = response.write_patience;
    if (response.kill != Kill::kNobody) {
      victims_.kill(response.kill);
      has_killed_ = true;
    }
  }
}

HostReading OomWatchdog::read_host() {
  std::array<char, kPageSize> text{};
  std::ignore = ::pread(meminfo_.get(), text.data(), text.size() - 1, 0);
  const auto bytes = [&text](const char* label) {
    return number_after(text.data(), label).value_or(0) * kKiB;
  };
  return {.now = monotonic_now(),
          .total_bytes = bytes("MemTotal:"),
          .available_bytes = bytes("MemAvailable:"),
          .mapped_cache_bytes =
              std::min(bytes("Mapped:"), bytes("Active(file):") + bytes("Inactive(file):")),
          .socket_bytes = victims_.socket_bytes(),
          .page_outs_wait = write_terms_.areas_writing != 0,
          .paged_bytes = paged_in_bytes_ + write_terms_.written_bytes,
          .allocation_stalls = allocation_stalls_,
          .reclaimed_bytes = reclaimed_bytes_,
          .kernel_kills = kernel_kills_};
}

}  // namespace spillway::swap
