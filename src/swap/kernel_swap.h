#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "os/file.h"

// The kernel's side of a swap area. A server must call only the first four: the others wait for
// it.
namespace spillway::swap {

// What /proc/swaps says that the area holds, or nothing if it is not listed there.
Result<std::optional<uint64_t>> used_bytes(const Path& node);

// How many areas are on, ours and others.
size_t count_areas();

struct Occupancy {
  uint64_t used = 0;            // In those areas.
  uint64_t free_elsewhere = 0;  // In all others.
};
Occupancy occupancy_of(const std::vector<Path>& nodes);

// Whether the device has been given a request, and has not ended it.
bool has_requests_under_way(const Path& node);

// Whether the kernel begins by discarding all of an area.
enum class Contents : uint8_t { kIgnore, kDiscard };

// Turns an area on, ahead of any other swap that the host has. One that is on already is fine.
Status swap_on(const Path& node, Contents contents = Contents::kIgnore);

// No kill ends that call, so an area can come on after whoever wanted it has died. In doubt one is.
bool is_an_area_coming_on();

// Turns areas off, which reads all their pages back. That can wait uninterruptibly for as long as
// a donor is silent, so child processes do it. Destroying this, or the death of the calling
// thread, asks them to leave the areas on.
class SwapOff {
 public:
  static Result<SwapOff> begin(std::vector<Path> nodes);
  SwapOff(SwapOff&&) = default;
  ~SwapOff();

  // Waits until all are off, or one is refused. It fails with ETIMEDOUT if no read has ended while
  // the devices were awaited for `patience`, and with EBUSY if the kernel gets no further for much
  // longer, though it needs nothing of them. It calls `meanwhile` several times a second, and fails
  // if that does.
  Status wait(Duration patience, const std::function<bool()>& are_devices_awaited,
              const std::function<Status()>& meanwhile);

 private:
  struct Child {
    Path node;
    Fd process;
  };

  SwapOff() = default;
  uint64_t bytes_left() const;
  uint64_t reads_ended() const;

  std::vector<Child> children_;
};

}  // namespace spillway::swap
