#include "agent/return_probe.h"

#include <algorithm>

#include "os/direct_disk.h"
#include "os/threads.h"

namespace spillway {
namespace {

// A disk that is throttled has a burst in hand after a rest, and is quick until that is spent.
constexpr Duration kProbeBurst = 100ms;
constexpr Duration kProbeLength = 400ms;
constexpr Duration kProbeProgressInterval = 10ms;
// Evicting a page takes about this many times the processor time that the probe spends on one.
constexpr double kEvictionCostOverProbe = 4.5;
// Evicting is counted on to have half of the cores, and at most this many.
constexpr size_t kEvictorsCountedOn = 3;
// The rest of the free space is for the donor, and for whatever else fills the disk meanwhile.
constexpr uint64_t kDiskRoomDivisor = 2;
// A probe that has written this part of that room has proved that all of it could be used in time.
// If it went on, it would fill the disk, and then take its wait for room for slowness.
constexpr uint64_t kProbeRoomDivisor = 2;

uint64_t rate_of(uint64_t bytes, Duration time) {
  return bytes * (1s / 1us) / std::max<int64_t>(time / 1us, 1);
}

// Keeps a volume's queue full of new pages, and counts those that are acknowledged.
class PageFlood final : private Completion {
 public:
  explicit PageFlood(PageStore& store) : store_(store) {}

  void top_up() {
    for (std::array<PageNumber, kMaxBatchPages> pages; true; submitted_ += kMaxBatchPages) {
      std::ranges::generate(pages, [next = submitted_]() mutable { return PageNumber{next++}; });
      if (!store_.page_out(pages, data_.data(), *this)) {
        return;
      }
    }
  }

  uint64_t bytes_stored() const { return bytes_stored_; }

 private:
  void complete(PageMask) override { bytes_stored_ += data_.size(); }

  PageStore& store_;
  const std::vector<std::byte> data_ = std::vector<std::byte>(kMaxBatchPages * kPageSize);
  uint32_t submitted_ = 0;
  uint64_t bytes_stored_ = 0;
};

// What those cores could evict, if the disk were no limit.
uint64_t processor_rate(uint64_t bytes, Duration cpu_time) {
  const size_t evictors = std::clamp<size_t>(usable_cpus() / 2, 1, kEvictorsCountedOn);
  return static_cast<uint64_t>(static_cast<double>(rate_of(bytes, cpu_time) * evictors) /
                               kEvictionCostOverProbe);
}

}  // namespace

Result<uint64_t> disk_room_for_loans(const SystemOptions& system, uint64_t slab_size) {
  TRY_ASSIGN(const uint64_t free, DirectDisk::room_in(system.disk_directory));
  const uint64_t room = std::min(free / kDiskRoomDivisor, system.disk_limit);
  if (room < slab_size) {
    return failure("`disk_limit` is less than a slab, or the disk is full");
  }
  return room / slab_size * slab_size;
}

Status ReturnProbe::create_volume() {
  TRY_ASSIGN(loop_, EventLoop::create());
  const SystemOptions only_disk{settings_.system.disk_directory, settings_.system.disk_limit};
  TRY_ASSIGN(system_, SystemEnvironment::create(*loop_, only_disk));
  const VolumeOptions options{.name = "the probe for local loans",
                              .secrets = {"no donor is ever called"},
                              .slab_size = settings_.slab_size};
  TRY_ASSIGN(volume_, Volume::create(system_->environment(), options));
  return {};
}

Result<uint64_t> ReturnProbe::run(const std::atomic<bool>& cancelled,
                                  const std::function<void(uint64_t)>& on_progress) {
  TRY_ASSIGN(const uint64_t room, disk_room_for_loans(settings_.system, settings_.slab_size));
  TRY(create_volume());
  PageFlood flood(*volume_);
  run_promptly(0);
  const Instant start = monotonic_now();
  const Duration cpu_before = thread_cpu_time();
  volume_->set_hurry({Hurry::Role::kOwing, start});
  uint64_t in_burst = 0;
  for (Instant progress_at = start; !cancelled;) {
    flood.top_up();
    loop_->turn(kProbeProgressInterval);
    const Instant now = monotonic_now();
    const uint64_t bytes = flood.bytes_stored();
    const uint64_t most = processor_rate(bytes, thread_cpu_time() - cpu_before);
    in_burst = now - start <= kProbeBurst ? bytes : in_burst;
    if (now - start >= kProbeLength) {
      return std::min(rate_of(bytes - in_burst, now - start - kProbeBurst), most);
    }
    const uint64_t proved = std::min(rate_of(bytes, now - start + kProbeBurst), most);
    if (proved >= settings_.enough_rate || bytes >= room / kProbeRoomDivisor) {
      return proved;
    }
    if (now >= progress_at && bytes > 0) {
      progress_at = now + kProbeProgressInterval;
      on_progress(proved);
    }
  }
  return Error{ECANCELED, "the measurement was cancelled"};
}

}  // namespace spillway
