#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "env/disk.h"
#include "os/file.h"

namespace spillway {

// A file of equal places for slabs, which bypasses the page cache. In a named file each place
// follows a header that says whose it is (docs/disk-format.md); a nameless one ends with the
// process.
//
// The first group of calls never waits for the disk. The second is for one worker.
class SlabFile {
 public:
  // What a place's header says.
  struct Header {
    uint64_t position = 0;
    std::vector<std::byte> label;
    // Only if its pages have been gathered: see SlotMap.
    uint64_t spare_position = 0;
    std::vector<uint16_t> slots;
    std::vector<std::byte> note;  // It follows the label, after a byte that has its size.
    DiskStamp stamp;              // It follows the note.
  };

  static constexpr size_t kMaxLabelSize = 1024;

  // An empty `name` is for a nameless file.
  SlabFile(Path directory, std::string name, uint64_t slab_size);

  // Must succeed before take_position() or open().
  Status reserve_descriptor();
  // Fails if the file would outgrow this process's limit on the size of files.
  Result<uint64_t> take_position();
  // The same for as long as this object lasts. It is of use once a place has been prepared.
  int descriptor() const { return file_.get(); }
  bool is_open() const { return is_open_; }
  bool has_uncleared_places() const { return has_uncleared_; }
  uint64_t slab_size() const { return slab_size_; }

  // A named file that is there already keeps its places, unread, for the next process.
  Status open();
  // Where a position is in the open file. They differ only behind such places.
  uint64_t offset_of(uint64_t position) const { return start_ + position; }
  // These need it open. The first makes the place read as zeros, and takes its room from the file
  // system if that can be done.
  Status prepare(uint64_t position);
  Status write_header(const Header& header) const;
  Status erase_header(uint64_t position);
  // Call it before writing to a place that load() has found.
  Status make_writable();
  // Once nothing more can be written there.
  void give_back(uint64_t position);
  // Repeats that for the places that the file system has refused to clear.
  void clear_again();
  // Lets go of the file for good, so that its file system can be unmounted.
  void close();

  // Opens a file that an earlier process has left, before any other call. Returns its sound
  // headers, and adds to `unused` the places that must be given back before they can be taken.
  Result<std::vector<Header>> load(std::vector<uint64_t>& unused,
                                   const std::function<void()>& on_progress);

 private:
  Status open_behind_unread_places();
  Status adopt(Fd file);
  Result<std::optional<Header>> read_header(uint64_t position) const;
  uint64_t stride() const { return header_size_ + slab_size_; }

  const Path directory_;
  const std::string name_;
  const uint64_t slab_size_;
  const uint64_t header_size_;
  Fd file_;
  std::atomic<bool> is_open_ = false;
  std::atomic<uint64_t> start_ = 0;
  uint64_t end_ = 0;                 // Of the places that have ever been taken.
  uint64_t file_size_ = 0;           // The worker's.
  bool is_read_only_ = false;        // The same.
  std::vector<uint64_t> uncleared_;  // The same.
  uint64_t identity_ = 0;            // The same.
  std::atomic<bool> has_uncleared_ = false;

  std::mutex mutex_;
  std::vector<uint64_t> free_;  // Guarded by the mutex.
};

}  // namespace spillway
