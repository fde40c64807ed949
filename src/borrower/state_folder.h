#pragma once

#include <optional>

#include "borrower/disk_folders.h"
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

  // Fails with EWOULDBLOCK for as long as an earlier process's writes to a disk may still land.
  Status check_that_it_is_alone() const { return store_->check_that_it_is_alone(); }
  // The oldest first.
  const std::vector<DiskFolder>& disk_folders() const { return disk_folders_; }
  Status save_disk_folders(std::vector<DiskFolder> folders);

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
  Status call_witness(bool is_needed);
  Path first_disk_folder(const Terms& terms) const;
  void remove_contents();

  std::unique_ptr<MappedStateStore> store_;
  std::string marker_name_;
  std::optional<Terms> terms_;
  std::vector<DiskFolder> disk_folders_;
  bool is_unfinished_ = false;
};

}  // namespace spillway
