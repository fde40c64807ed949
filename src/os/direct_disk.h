#pragma once

#include <array>
#include <atomic>
#include <list>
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
  // Slabs in the earlier folders are found too, as retired ones.
  Status keep_in(const Path& folder, std::span<const Path> earlier_folders = {});

  // These three are in place of keep_in(), for an owner that locks the folders itself. After the
  // first, the disk counts as loading until the second has been given an earlier process's files.
  void await_files() { awaits_files_ = true; }
  void load_files(std::span<const Path> files);
  // For new slabs. Those in other folders are retired, and their files stay as they are when
  // they are erased, since that disk may take no writes.
  void set_lasting_folder(const Path& folder, const Path& name_for_messages);
  // True also while files are being loaded.
  bool may_have_slabs_in(const Path& folder);

  Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size) override;
  Result<std::unique_ptr<DiskSlab>> allocate_probe(uint64_t size) override;
  Result<std::unique_ptr<DiskSlab>> allocate_lasting(uint64_t size, Bytes label) override;
  std::vector<KeptSlab> take_kept() override;
  uint64_t loading_bytes() const override;
  bool awaits_only_hung_folders() const override;
  uint64_t erasing_bytes() const override { return erasing_; }
  bool may_bring_back_erased() const override { return erasing_ != 0 || erasure_failed_; }
  bool fails_to_clear() const override;
  size_t releases_queued() const override { return releases_queued_; }
  uint64_t room() const override;
  uint64_t bytes_below_floor() const override;

  // Nothing is allocated that would leave less than this part of the file system free.
  void set_floor(uint32_t percent) { floor_percent_ = percent; }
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
    size_t slabs = 0;
    bool is_being_vacated = false;  // It is of one of keep_in()'s earlier folders.
    Worker worker{"disk"};
    std::unique_ptr<Timer> idle_timer;  // Has the worker free its buffer.
  };

  static constexpr size_t kLanes = 8;

  // Each has its own workers, so that a volume can leave a disk that hangs for another.
  struct Folder {
    Path path;  // Empty if no slab is to last.
    std::array<Lane, kLanes> lanes;
  };

  struct Found {
    Lane* lane;
    SlabFile* file;
    SlabFile::Header header;
  };

  Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size, Bytes label);
  static void close_if_vacated(Lane& lane);
  void clear_again();
  Folder& add_folder();
  Folder& folder_at(const Path& path);
  SlabFile& file_for(Folder& folder, size_t lane, uint64_t size, bool lasting);
  void load(Lane& lane, SlabFile& file);  // On its worker.
  Status check_for_open_failure(Lane& lane, SlabFile& file);
  Status open(SlabFile& file);                    // On its worker.
  uint64_t room_for(const SlabFile& file) const;  // In its file system.
  bool has_plenty(const SlabFile& file) const;
  Result<uint64_t> set_aside(SlabFile& file);         // Returns the position.
  Status prepare(SlabFile& file, uint64_t position);  // On its worker.

  EventLoop& loop_;
  Path directory_;
  Fd folder_lock_;
  bool awaits_files_ = false;
  uint64_t limit_;
  uint32_t floor_percent_ = 0;
  uint64_t allocated_ = 0;
  uint64_t most_room_ = 0;                // That the file system has been seen to have.
  std::atomic<uint64_t> unreserved_ = 0;  // Allocated, but not yet taken from the file system.
  std::atomic<uint64_t> loading_ = 0;
  std::atomic<uint64_t> loading_earlier_ = 0;  // The same, in keep_in()'s earlier folders.
  std::atomic<Instant> earlier_read_at_ = monotonic_now();  // When those last made progress.
  std::atomic<uint64_t> erasing_ = 0;
  std::atomic<size_t> releases_queued_ = 0;
  std::atomic<size_t> releases_put_off_ = 0;
  std::atomic<size_t> unused_to_clear_ = 0;  // Places that were found with no sound header.
  std::atomic<bool> erasure_failed_ = false;
  std::atomic<Instant> erased_at_{};  // When the last erasure ended, or one was first asked for.
  std::unique_ptr<Timer> clearing_timer_ = loop_.new_timer([this] { clear_again(); });

  std::mutex mutex_;
  Status open_status_;        // Of the last file that was to be made. Guarded by the mutex.
  std::vector<Found> found_;  // The same.
  std::atomic<bool> is_trying_to_open_ = false;

  size_t next_lane_ = 0;
  std::list<Folder> folders_;
  Folder* current_;  // For new slabs.
};

}  // namespace spillway
