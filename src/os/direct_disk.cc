#include "os/direct_disk.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "os/direct_io.h"
#include "os/slab_area.h"

namespace spillway {
namespace {

// Growing a file makes the event loop wait for the writes in flight, so it should never happen.
constexpr uint64_t kFirstFileSize = 1024 * kGiB;
// What is left to the disk's other users: this much, or this part of a small disk.
constexpr uint64_t kSparedBytes = 1 * kGiB;
constexpr uint64_t kSparedDivisor = 32;
// Room is better spent on lending, so slabs gather only until this part of it is taken.
constexpr uint64_t kPlentyDivisor = 3;

uint64_t usable_bytes(const struct statvfs& usage) {
  if (usage.f_blocks == 0) {
    return UINT64_MAX;  // This file system has no size.
  }
  const uint64_t spared = std::min(kSparedBytes, usage.f_blocks * usage.f_frsize / kSparedDivisor);
  return minus_or_zero(usage.f_bavail * usage.f_frsize, spared);
}

}  // namespace

class DirectDisk::Slab final : public DiskSlab {
 public:
  Slab(DirectDisk& disk, Lane& lane, uint64_t position, uint64_t size)
      : disk_(disk),
        lane_(lane),
        size_(size),
        positions_{position},
        area_(std::make_shared<SlabArea>(FilePlace{lane.file.get(), position}, size)) {}

  ~Slab() override {
    *wanted_ = *saves_wanted_ = false;
    for (const uint64_t position : positions_) {
      disk_.allocated_ -= size_;
      // A reclaim releases hundreds of slabs while it is parking others.
      lane_.worker.add_chore(
          [&lane = lane_, position, size = size_] { lane.give_back(position, size); });
    }
  }

  void read(std::span<const Extent> extents, Read done) override {
    auto data = std::make_shared<Buffer>(total_size(extents));
    const auto hand_over = [data, done = std::move(done)](Status status) {
      done(status ? Result<Buffer>(std::move(*data)) : status.error());
    };
    submit(
        [area = area_, list = copy_of(extents), data] { return area->read(list, data->bytes()); },
        hand_over, wanted_);
    if (data->size() > kPageSize) {
      free_buffer_when_idle();
    }
  }

  void write(std::span<const Extent> extents, std::shared_ptr<const Buffer> data,
             Written done) override {
    submit([area = area_, list = copy_of(extents),
            data = std::move(data)] { return area->write(list, data->bytes()); },
           std::move(done), wanted_);
  }

  void save(std::span<const Extent> extents, Bytes memory, Written done) override {
    submit([area = area_, list = copy_of(extents), memory,
            wanted = saves_wanted_] { return area->save(list, memory, *wanted); },
           std::move(done), saves_wanted_);
    free_buffer_when_idle();
  }

  bool start_gathering() override {
    if (!SlabArea::can_gather(size_) || !disk_.has_plenty(lane_, size_)) {
      return false;
    }
    const Result<uint64_t> spare = disk_.set_aside(lane_, size_);
    if (spare) {
      positions_.push_back(*spare);
      lane_.worker.add_task([area = area_, position = *spare] { area->gather_into(position); });
    }
    return static_cast<bool>(spare);
  }

  void abandon_saves() override { *saves_wanted_ = false; }

  std::optional<FilePlace> place() const override {
    return FilePlace{lane_.file.get(), positions_.front()};
  }

 private:
  using Work = std::function<Status()>;
  using Flag = std::shared_ptr<std::atomic<bool>>;

  static std::vector<Extent> copy_of(std::span<const Extent> extents) {
    return {extents.begin(), extents.end()};
  }

  // An idle donor keeps none of its host's memory.
  void free_buffer_when_idle() {
    lane_.worker.add_chore([] { ::madvise(disk_buffer().data(), kDiskBufferSize, MADV_DONTNEED); });
  }

  void submit(Work work, Written done, const Flag& wanted) {
    lane_.worker.add_task(
        [&loop = disk_.loop_, wanted, work = std::move(work), done = std::move(done)]() mutable {
          if (*wanted) {
            loop.post([wanted, status = work(), done = std::move(done)] {
              if (*wanted) {
                done(status);
              }
            });
          }
        });
  }

  DirectDisk& disk_;
  Lane& lane_;
  uint64_t size_;
  std::vector<uint64_t> positions_;
  std::shared_ptr<SlabArea> area_;
  Flag wanted_ = std::make_shared<std::atomic<bool>>(true);
  Flag saves_wanted_ = std::make_shared<std::atomic<bool>>(true);
};

Result<std::unique_ptr<DiskSlab>> DirectDisk::allocate(uint64_t size) {
  if (limit_ == 0) {
    return failure("no disk is configured");
  }
  if (allocated_ + size > limit_) {
    return failure("the limit of {} in {} is reached", format_size(limit_), directory_.string());
  }
  Lane& lane = lanes_[next_lane_++ % lanes_.size()];
  TRY(open(lane));
  const uint64_t room = room_for(lane);
  if (room < size) {
    return failure("the disk of {} is full", directory_.string());
  }
  most_room_ = std::max(most_room_, room);
  TRY_ASSIGN(const uint64_t position, set_aside(lane, size));
  return std::make_unique<Slab>(*this, lane, position, size);
}

Result<uint64_t> DirectDisk::set_aside(Lane& lane, uint64_t size) {
  const uint64_t position = lane.take_position(size);
  if (lane.end > lane.file_size) {
    const uint64_t larger = std::max(2 * lane.end, 2 * std::min(limit_, kFirstFileSize));
    if (::ftruncate(lane.file.get(), static_cast<off_t>(larger)) != 0) {
      lane.end = position;
      return errno_failure("grow a file in {}", directory_.string());
    }
    lane.file_size = larger;
  }
  allocated_ += size;
  unreserved_ += size;
  lane.worker.add_task([this, &lane, position, size] { reserve(lane, position, size); });
  return position;
}

Status DirectDisk::share_through(const Path& board_file) {
  TRY_ASSIGN(board_, map_shared_file(board_file, sizeof(DiskBoard)));
  return {};
}

Status DirectDisk::open(Lane& lane) {
  if (lane.file) {
    return {};
  }
  TRY(make_directories(directory_));
  std::string name = directory_ / "slabs-XXXXXX";
  lane.file.reset(::mkostemp(name.data(), O_CLOEXEC));
  if (!lane.file) {
    return errno_failure("create a file in {}", directory_.string());
  }
  ::unlink(name.c_str());
  if (::fcntl(lane.file.get(), F_SETFL, O_DIRECT) != 0 && &lane == lanes_.data()) {
    spdlog::warn("{} has no direct I/O, so what is written there also takes up memory",
                 directory_.string());
  }
  return {};
}

uint64_t DirectDisk::room_for(const Lane& lane) const {
  struct statvfs usage {};
  if (::fstatvfs(lane.file.get(), &usage) != 0 || usage.f_blocks == 0) {
    return limit_;
  }
  return minus_or_zero(usable_bytes(usage), unreserved_);
}

Result<uint64_t> DirectDisk::room_in(const Path& directory) {
  struct statvfs usage {};
  if (::statvfs(directory.c_str(), &usage) != 0) {
    return errno_failure("look at {}", directory.string());
  }
  return usable_bytes(usage);
}

// It goes by what is left of the file system too, since other donors may be filling that.
bool DirectDisk::has_plenty(const Lane& lane, uint64_t size) const {
  return allocated_ + size <= limit_ / kPlentyDivisor &&
         minus_or_zero(most_room_, room_for(lane)) + size <= most_room_ / kPlentyDivisor;
}

uint64_t DirectDisk::Lane::take_position(uint64_t size) {
  const std::lock_guard lock(mutex);
  std::vector<uint64_t>& unused = free[size];
  if (unused.empty()) {
    return std::exchange(end, end + size);
  }
  const uint64_t position = unused.back();
  unused.pop_back();
  return position;
}

// Where the file system can't do this, or has filled up in the last moment, a write may still fail.
void DirectDisk::reserve(const Lane& lane, uint64_t position, uint64_t size) {
  ::fallocate(lane.file.get(), FALLOC_FL_KEEP_SIZE, static_cast<off_t>(position),
              static_cast<off_t>(size));
  unreserved_ -= size;
}

void DirectDisk::Lane::give_back(uint64_t position, uint64_t size) {
  // A place that cannot be cleared is never given to another tenant.
  if (::fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(position), static_cast<off_t>(size)) == 0) {
    const std::lock_guard lock(mutex);
    free[size].push_back(position);
  }
}

}  // namespace spillway
