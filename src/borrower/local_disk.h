#pragma once

#include <memory>
#include <vector>

#include "borrower/state_folder.h"
#include "os/direct_disk.h"

namespace spillway {

// Keeps a volume's slabs on local disk in the agent's `disk_directory`, where the volume's next
// process will look for them, also when that setting changes. Its references must outlive it.
class LocalDisk {
 public:
  LocalDisk(EventLoop& loop, DirectDisk& disk, StateFolder& state, std::string name);

  // For a revival, before the rest. Slabs that are not where they were are waited for until the
  // agent has said where its directory is now.
  void find_slabs();
  // Call it with what each agent says.
  void follow(const Path& disk_directory);
  void set_limit(uint64_t limit);

 private:
  void advance();
  Status start_move(const Path& disk_directory);
  void end_move(const Status& outcome);
  void rescue_deleted_files();

  EventLoop& loop_;
  DirectDisk& disk_;
  StateFolder& state_;
  const std::string name_;
  std::vector<Path> route_;  // The directories that the slabs have yet to be taken to, in turn.
  Path agents_directory_;    // Empty until an agent has spoken.
  bool has_folder_ = false;
  uint64_t limit_ = 0;
  std::string last_complaint_;
  std::shared_ptr<LocalDisk*> latest_move_;  // The ends of the others are ignored.
  std::unique_ptr<Timer> retry_;
  std::unique_ptr<Timer> deletion_check_;
  std::shared_ptr<Instant> next_rescue_at_ = std::make_shared<Instant>();
  Worker note_writer_{"disk"};  // Its own, or a frozen file system would hold up reads behind it.
};

}  // namespace spillway
