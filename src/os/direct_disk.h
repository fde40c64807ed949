#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "env/disk.h"
#include "os/event_loop.h"
#include "os/file.h"
#include "os/worker.h"

namespace spillway {

// Keeps slabs in nameless files, bypassing the page cache: both of its users turn to the disk
// because memory is short. Each slab belongs to one worker, which keeps its I/O in order.
class DirectDisk final : public Disk {
 public:
  DirectDisk(EventLoop& loop, Path directory, uint64_t limit)
      : loop_(loop), directory_(std::move(directory)), limit_(limit) {}

  Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size) override;

  // How much more could be allocated in `directory` by all its users together.
  static Result<uint64_t> room_in(const Path& directory);

  // Joins the other processes that name the same file.
  Status share_through(const Path& board_file);
  DiskBoard* board() override { return static_cast<DiskBoard*>(board_.get()); }

 private:
  class Slab;

  // A worker and its file. Reserving or freeing space locks a file and waits for all its I/O, so in
  // a shared one every lease and release would stop every worker.
  struct Lane {
    uint64_t take_position(uint64_t size);
    // On the worker, once nothing more can be written there.
    void give_back(uint64_t position, uint64_t size);

    Fd file;
    uint64_t end = 0;
    uint64_t file_size = 0;
    std::mutex mutex;
    std::map<uint64_t, std::vector<uint64_t>> free;  // Positions by size. Guarded by the mutex.
    Worker worker{"disk"};
  };

  Status open(Lane& lane);
  uint64_t room_for(const Lane& lane) const;  // In its file system.
  bool has_plenty(const Lane& lane, uint64_t size) const;
  Result<uint64_t> set_aside(Lane& lane, uint64_t size);             // Returns the position.
  void reserve(const Lane& lane, uint64_t position, uint64_t size);  // On its worker.

  EventLoop& loop_;
  Path directory_;
  uint64_t limit_;
  uint64_t allocated_ = 0;
  uint64_t most_room_ = 0;                // That the file system has been seen to have.
  std::atomic<uint64_t> unreserved_ = 0;  // Allocated, but not yet taken from the file system.
  std::shared_ptr<void> board_;

  size_t next_lane_ = 0;
  std::array<Lane, 8> lanes_;
};

}  // namespace spillway
