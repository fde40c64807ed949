#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "os/file.h"

namespace spillway {

// A new file system for MemoryFolders, which is mounted nowhere and ends with its last user. It is
// a tmpfs with huge pages, or a ramfs before Linux 6.4. It needs CAP_SYS_ADMIN.
Result<Fd> make_unswappable_file_system();

// A donor's folder in a file system that is never swapped: a file for each slab, and a table of
// records. See docs/disk-format.md. Only remove_slab() may be called from another thread.
class MemoryFolder {
 public:
  enum class FileNumber : uint32_t { kNone = 0 };
  enum class Slot : uint32_t {};

  struct Entry {
    Slot slot;
    FileNumber file;
    std::vector<std::byte> contents;
  };

  // Makes the folder in its parent if need be, and locks it. The error's code is EWOULDBLOCK if
  // another process has it.
  static Result<std::unique_ptr<MemoryFolder>> open(const Path& path);

  // Notes where the slabs' copies on disk go from now on. Returns the last few other folders of the
  // same name that they have gone to since the boot.
  std::vector<Path> note_disk_folder(const Path& folder) const;

  // Returns the records, and removes the slabs that none of them names. Call it first.
  Result<std::vector<Entry>> load();

  FileNumber next_file_number();
  Result<Fd> create_slab(FileNumber file, uint64_t size) const;
  Result<Fd> open_slab(FileNumber file) const;
  // The system has its memory when this returns, whoever still maps it.
  void remove_slab(FileNumber file) const;

  Result<Slot> take_slot();
  void write(Slot slot, FileNumber file, Bytes contents) const;
  void give_back(Slot slot);

 private:
  MemoryFolder(Path path, Fd folder, Fd table)
      : path_(std::move(path)), folder_(std::move(folder)), table_(std::move(table)) {}

  [[nodiscard]] bool try_to_write(Slot slot, FileNumber file, Bytes contents) const;

  Path path_;
  Fd folder_;
  Fd table_;
  uint32_t last_file_number_ = 0;
  uint32_t slot_count_ = 0;
  std::vector<Slot> free_slots_;
};

}  // namespace spillway
