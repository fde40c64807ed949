#include "readahead/queue_room.h"

#include <fcntl.h>

#include <thread>

#include "base/text.h"
#include "os/file.h"

namespace spillway::readahead {
namespace {

constexpr uint64_t kMostReadsUnderWay = 40;
constexpr Duration kDevicesKeptFor = 1s;
constexpr Duration kShortestWaitForRoom = 50us;
constexpr Duration kLongestWaitForRoom = 100ms;

}  // namespace

void QueueRoom::find_devices() {
  counts_.clear();
  const std::string areas = read_file("/proc/swaps").value_or("");
  for (const std::string_view line : split(areas, '\n')) {
    const Path name = Path(line.substr(0, line.find(' '))).filename();
    if (Fd count = open_or_nothing("/sys/block" / name / "inflight", O_RDONLY)) {
      counts_.push_back(std::move(count));
    }
  }
}

bool QueueRoom::is_there() const {
  return std::ranges::all_of(counts_, [](const Fd& count) {
    std::array<char, 32> text{};
    std::ignore = ::pread(count.get(), text.data(), text.size() - 1, 0);
    return std::strtoull(text.data(), nullptr, 10) <= kMostReadsUnderWay;
  });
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

}  // namespace spillway::readahead
