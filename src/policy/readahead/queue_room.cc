#include "policy/readahead/queue_room.h"

#include <fcntl.h>

#include <thread>

#include "base/text.h"
#include "os/file.h"

namespace spillway::policy {
namespace {

constexpr uint64_t kMostReadsUnderWay = 40;
constexpr Duration kDevicesKeptFor = 1s;
constexpr Duration kShortestWaitForRoom = 50us;
constexpr Duration kLongestWaitForRoom = 100ms;

uint64_t first_number_in(const Fd& file) {
  std::array<char, 32> text{};
  std::ignore = ::pread(file.get(), text.data(), text.size() - 1, 0);
  return std::strtoull(text.data(), nullptr, 10);
}

}  // namespace

void QueueRoom::find_devices() {
  counts_.clear();
  no_merges_.clear();
  const std::string areas = read_file("/proc/swaps").value_or("");
  for (const std::string_view line : split(areas, '\n')) {
    const Path name = Path(line.substr(0, line.find(' '))).filename();
    if (Fd count = open_or_nothing("/sys/block" / name / "inflight", O_RDONLY)) {
      counts_.push_back(std::move(count));
      no_merges_.push_back(open_or_nothing("/sys/block" / name / "queue/nomerges", O_RDONLY));
    }
  }
}

bool QueueRoom::is_there() const {
  return std::ranges::all_of(
      counts_, [](const Fd& file) { return first_number_in(file) <= kMostReadsUnderWay; });
}

bool QueueRoom::merges() const {
  return std::ranges::all_of(no_merges_, [](const Fd& file) { return first_number_in(file) == 0; });
}

bool QueueRoom::await() {
  const Instant began = monotonic_now();
  if (began > found_at_ + kDevicesKeptFor) {
    find_devices();
    found_at_ = began;
  }
  for (Duration waited{}; !is_there(); waited = monotonic_now() - began) {
    if (waited > kLongestWaitForRoom) {
      return false;
    }
    std::this_thread::sleep_for(std::max(kShortestWaitForRoom, waited / 4));
  }
  return true;
}

}  // namespace spillway::policy
