#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "env/disk.h"
#include "os/event_loop.h"
#include "os/slab_file.h"
#include "os/worker.h"

namespace spillway {

// Keeps slabs in files, bypassing the page cache: both of its users turn to the disk because memory
// is short. Each slab belongs to one worker, which keeps its I/O in order. Once started, only the
// workers touch the files, so a disk that hangs holds up nothing but its own slabs.
class DirectDisk final : public Disk {
 public:
  DirectDisk(EventLoop& loop, Path directory, uint64_t limit);
  ~DirectDisk() override;

  // Has lasting slabs kept in this folder, and begins to read what an earlier process has left
  // there. Call it first, if at all. It fails if another process is using the folder.
  Status keep_in(const Path& folder);

  // In place of keep_in(), for a folder that may change. Each call takes the lasting files to this
  // one, and then calls `done`, unless it fails at once: with EWOULDBLOCK if the folder is in use.
  Status move_to(const Path& folder, std::function<void(Status)> done);
  // Whether a lasting file has been deleted, and no move is under way that would give it a name.
  bool has_deleted_files() const;
  // Until end_search(), move_to() also reads the files that an earlier process has left there,
  // but for those that it has since moved to another of these folders.
  void start_search(std::vector<Path> folders) {
    is_searching_ = true;
    searched_folders_ = std::move(folders);
  }
  bool is_searching() const override { return is_searching_; }
  void end_search() override { is_searching_ = false; }

  Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size) override;
  Result<std::unique_ptr<DiskSlab>> allocate_probe(uint64_t size) override;
  Result<std::unique_ptr<DiskSlab>> allocate_lasting(uint64_t size, Bytes label) override;
  std::vector<KeptSlab> take_kept() override;
  uint64_t loading_bytes() const override;
  uint64_t erasing_bytes() const override { return erasing_; }
  bool may_bring_back_erased() const override { return erasing_ != 0 || erasure_failed_; }
  size_t releases_queued() const override { return releases_queued_; }

  // What is allocated beyond it stays.
  void set_limit(uint64_t limit) { limit_ = limit; }

  // How much more could be allocated in `directory` by all its users together.
  static Result<uint64_t> room_in(const Path& directory);

 private:
  class Slab;

  // A worker and its files. Reserving or freeing space locks a file and waits for all its I/O, so
  // in a shared one every lease and release would stop every worker.
  struct Lane {
    std::map<std::pair<uint64_t, bool>, SlabFile> files;  // By slab size, and whether they last.
    Worker worker{"disk"};
    std::unique_ptr<Timer> idle_timer;  // Has the worker free its buffer.
  };

  struct Found {
    Lane* lane;
    SlabFile* file;
    SlabFile::Header header;
  };

  Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size, Bytes label);
  SlabFile& file_for(size_t lane, uint64_t size, bool lasting);
  Status claim(const Path& folder, Duration patience);
  void load_files();
  bool has_moved_on(const Path& file) const;
  void load(Lane& lane, SlabFile& file);  // On its worker.
  Status check_for_open_failure(Lane& lane, SlabFile& file);
  Status open(SlabFile& file);                    // On its worker.
  uint64_t room_for(const SlabFile& file) const;  // In its file system.
  bool has_plenty(const SlabFile& file) const;
  Result<uint64_t> set_aside(SlabFile& file);         // Returns the position.
  Status prepare(SlabFile& file, uint64_t position);  // On its worker, after each set_aside().

  EventLoop& loop_;
  Path directory_;
  Path lasting_folder_;
  std::vector<Fd> folder_locks_;
  std::weak_ptr<void> latest_move_;
  bool is_searching_ = false;
  std::vector<Path> searched_folders_;
  uint64_t limit_;
  uint64_t allocated_ = 0;
  uint64_t most_room_ = 0;                // That the file system has been seen to have.
  std::atomic<uint64_t> unreserved_ = 0;  // Allocated, but not yet taken from the file system.
  std::atomic<uint64_t> loading_ = 0;
  std::atomic<uint64_t> erasing_ = 0;
  std::atomic<size_t> releases_queued_ = 0;
  std::atomic<size_t> releases_put_off_ = 0;
  std::atomic<bool> erasure_failed_ = false;
  std::atomic<size_t> headers_due_ = 0;  // Of gathered slabs.

  std::mutex mutex_;
  Status open_status_;        // Of the last file that was to be made. Guarded by the mutex.
  std::vector<Found> found_;  // The same.
  std::atomic<bool> is_trying_to_open_ = false;

  size_t next_lane_ = 0;
  std::array<Lane, 8> lanes_;
};

}  // namespace spillway
