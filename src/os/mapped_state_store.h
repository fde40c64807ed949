#pragma once

#include "env/state_store.h"
#include "os/file.h"

namespace spillway {

// A StateStore that is a folder on a ramfs or a tmpfs. One process at a time has it open.
class MappedStateStore final : public StateStore {
 public:
  // Makes the folder if need be. A process that has been killed keeps it until none of its threads
  // can run. That is waited for, but only for some seconds: then the error's code is EWOULDBLOCK.
  static Result<std::unique_ptr<MappedStateStore>> open(const Path& folder);
  // Fails with the same code for as long as that process's writes to a disk may still land.
  Status check_that_it_is_alone() const;

  // Absolute, and without links or `..`, so that it leads there for as long as the folder stays.
  const Path& folder() const { return folder_; }

  Result<std::vector<std::string>> list() const override;
  Status write(const std::string& name, Bytes contents) override;
  Result<MappedFile> map(const std::string& name) override;
  Status rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  MappedFile witness() override { return witness_; }
  bool needs_witness() const override { return needs_witness_; }

  void set_witness(MappedFile witness, bool is_needed) {
    witness_ = std::move(witness);
    needs_witness_ = is_needed;
  }

  // No copy of a file has its inode, and no later write() gives it the same.
  Result<uint64_t> inode_of(const std::string& name) const;
  // That of the file which the next write() makes.
  Result<uint64_t> next_inode();

  // What a process leaves that is killed in write(). The next write() replaces it.
  static constexpr const char* kDraftFile = "draft";

 private:
  MappedStateStore(Path folder, Fd lock) : folder_(std::move(folder)), lock_(std::move(lock)) {}

  // In the folder that was locked, even if another has taken its place.
  Path path_of(const std::string& name) const { return path_to(lock_) / name; }

  const Path folder_;
  const Fd lock_;
  MappedFile witness_ = StateStore::witness();
  bool needs_witness_ = false;
};

}  // namespace spillway
