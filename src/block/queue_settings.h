#pragma once

#include <algorithm>
#include <initializer_list>
#include <string_view>

#include "base/size.h"
#include "os/file.h"

// The kernel's queue in front of a device. Some kernels change one of its settings only once no
// request is in flight, and hold all new ones back until then. So may the calls here.
namespace spillway::block {

// No device has more requests under way than this, nor a larger one. Both last as long as the
// device, so a server that takes over from an earlier version must be able to meet that version's.
constexpr uint16_t kMaxRequests = 128;
constexpr uint32_t kMaxRequestBytes = 128 * kKiB;

// What the queues of all swap areas together can hold. A thread that reclaims more than that sleeps
// until there is room. If all its container's memory fitted into the queues, it would find nothing
// left to reclaim while the writes were late, and the kernel would kill the container.
// See journal/large-requests.md.
constexpr uint64_t kMaxQueuedBytes = 64 * kMiB;

// The largest request that keeps this many devices within that bound.
constexpr uint32_t request_bytes_for(uint32_t devices) {
  return std::min<uint64_t>(kMaxRequestBytes,
                            round_down(kMaxQueuedBytes / devices / kMaxRequests, kPageSize));
}

// The folder in sysfs of a device such as /dev/loop0.
inline Path sysfs_folder_of(const Path& node) {
  return "/sys/block" / node.filename();
}

struct QueueSetting {
  std::string_view name;  // Of a file in the device's `queue` folder.
  uint64_t value;
};

// Gives a device's queue the settings that all transports share, and then its own. It merges no
// requests until set_merging() says so.
Status set_up_queue(const Path& node, uint32_t request_bytes,
                    std::initializer_list<QueueSetting> own = {});

// Whether the kernel joins requests for neighbouring pages. That saves most of their cost, but a
// page that cannot be read then fails those behind it too.
Status set_merging(const Path& node, bool merges);

// The bytes of as many of the largest requests as the device's queue takes just now.
uint64_t queue_capacity_of(const Path& node);

// Whether the host's disks show that the kernel lacks CONFIG_BLK_WBT, without which set_up_queue()
// fails. Older kernels, and hosts without a disk, may lack it and not show that.
bool lacks_writeback_throttling();

}  // namespace spillway::block
