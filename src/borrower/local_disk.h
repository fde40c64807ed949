#pragma once

#include <memory>
#include <vector>

#include "borrower/state_folder.h"
#include "os/direct_disk.h"

namespace spillway {

// Keeps a volume's slabs on local disk where its next process will find them. No file ever moves.
// Each `disk_directory` that an agent names gets a pinned folder for new slabs, and an earlier
// folder is unpinned once the volume has emptied it. Its references must outlive it.
class LocalDisk {
 public:
  LocalDisk(EventLoop& loop, DirectDisk& disk, StateFolder& state, std::string name,
            std::function<void()> on_folder_chosen);

  // Call it at once, which takes up an earlier process's slabs, and then with what each agent says.
  void use(const Path& disk_directory);
  void set_limit(uint64_t limit);

 private:
  void advance();
  Status take_up_folders();
  Result<size_t> choose_folder();
  Status add_folder(const Path& folder);
  void release_empty_folders();
  Status release_folder(size_t index);
  std::function<void()> pinning_of(const Fd& folder) const;

  EventLoop& loop_;
  DirectDisk& disk_;
  StateFolder& state_;
  const std::string name_;
  const std::function<void()> on_folder_chosen_;
  Path directory_;
  bool has_taken_up_;
  // One for each of the state's folders, closed if that is missing. They hold the locks, and are
  // the way to the files, which no rename can cut.
  std::vector<Fd> folders_;
  std::optional<size_t> chosen_;  // The one for new slabs.
  bool is_moving_ = false;        // The log has yet to say that a move is over.
  uint64_t limit_ = 0;
  std::string last_complaint_;
  std::unique_ptr<Timer> retry_;
  std::unique_ptr<Timer> release_check_;
  Worker pinner_{"disk"};  // Its own, or a frozen file system would hold up reads behind it.
};

}  // namespace spillway
