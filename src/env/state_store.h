#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace spillway {

// A file's bytes, aligned for any integer. They stay valid for as long as a copy of this lasts,
// even if the file is removed or replaced.
struct MappedFile {
  std::shared_ptr<void> mapping;
  MutableBytes bytes;
};

// Named files in memory, for one volume's state. They outlast the process but not a reboot. A
// process that is killed leaves exactly the stores to mapped bytes that it had executed, and each
// call below has either happened or not. No call waits for a disk.
class StateStore {
 public:
  virtual ~StateStore() = default;

  // In alphabetical order.
  virtual Result<std::vector<std::string>> list() const = 0;
  // Creates the file, or replaces it.
  virtual Status write(const std::string& name, Bytes contents) = 0;
  virtual Result<MappedFile> map(const std::string& name) = 0;
  // It replaces `to`. What has been mapped stays the same file.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  virtual void remove(const std::string& name) = 0;

  static constexpr size_t kWitnessSize = 64;
  // Bytes that no copy of the files has, so that putting those back does not put these back. They
  // are zeros at first, and each time in a store that has no such place.
  virtual MappedFile witness();
  // Whether files are refused unless the witness vouches for them, or only if it contradicts them.
  virtual bool needs_witness() const { return false; }
};

// A store on the heap: for a volume that ends with its process, and for simulated processes.
class HeapStateStore : public StateStore {
 public:
  Result<std::vector<std::string>> list() const override;
  Status write(const std::string& name, Bytes contents) override;
  Result<MappedFile> map(const std::string& name) override;
  Status rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override { files_.erase(name); }
  MappedFile witness() override { return witness_; }

 private:
  std::map<std::string, std::shared_ptr<std::vector<std::byte>>> files_;
  MappedFile witness_ = StateStore::witness();
};

}  // namespace spillway
