#pragma once

#include <optional>

#include "control/messages.h"
#include "os/mapped_state_store.h"

namespace spillway {

// The folder in which a borrower outlasts its process: its volume's files, the agent's last terms,
// and the marker by which the agent tells that it lives. See docs/state-format.md.
class StateFolder {
 public:
  // If it holds no volume, one is begun. Fails, and changes nothing, if it holds anything else.
  // See StateStore for `needs_witness`.
  static Result<std::unique_ptr<StateFolder>> open(const Path& folder, bool needs_witness);

  // Empties the folder if a volume has been begun and not finished.
  ~StateFolder();

  StateStore& store() const { return *store_; }
  Path marker() const { return store_->folder() / marker_name_; }
  bool is_new() const { return is_unfinished_; }
  // None unless the folder holds a volume.
  const std::optional<Terms>& terms() const { return terms_; }

  // Those in which the volume may have slabs, the oldest first. There are several during a move.
  const std::vector<Path>& disk_directories() const { return disk_directories_; }
  Path disk_folder_in(const Path& disk_directory) const;
  bool has_disk_folder_in(const Path& disk_directory) const;
  // Adds one. Returns the folder there for the volume's slabs, which the agent removes once the
  // marker is gone.
  Result<Path> link_disk_folder(const Path& disk_directory);
  // The disk directory for files that have been deleted. It is beside the old one, whose own path
  // the operator may be about to use, as for a link.
  Path refuge() const;
  // All the slabs are now in this one.
  Status settle_in(const Path& disk_directory);

  // The disk directory stays as it was, since the slabs do.
  Status save_terms(Terms terms);
  // From now on the next process revives the volume. Its terms must have been saved.
  void finish();
  // Removes everything, on local disk too. Once this has begun, no process revives the volume.
  void erase();

 private:
  explicit StateFolder(std::unique_ptr<MappedStateStore> store) : store_(std::move(store)) {}

  Status begin();
  Status read(const std::vector<std::string>& names);
  Status write_origin();
  Status check_origin() const;
  Status read_moves();
  Status call_witness(bool is_needed);
  void remove_contents();
  void leave_refuge() const;

  std::unique_ptr<MappedStateStore> store_;
  std::string marker_name_;
  std::optional<Terms> terms_;
  std::vector<Path> disk_directories_;
  bool is_unfinished_ = false;
};

}  // namespace spillway
