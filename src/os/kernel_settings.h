#pragma once

#include <map>

#include "os/file.h"

namespace spillway {

// The value of a file under /sys or /proc/sys: the choice in brackets, or else the first line.
// Empty if this kernel has no such file.
std::string read_kernel_setting(const Path& file);

// Changes settings of the kernel so that any later process can undo it. What a setting was is put
// in a ledger file before it is first changed, so a crash at any point loses none. Only one process
// at a time may add to a ledger or restore it.
class KernelSettings {
 public:
  explicit KernelSettings(Path ledger) : ledger_(std::move(ledger)) {}

  Status set(const Path& file, std::string_view value) const;
  // For a setting to which nothing of ours writes any other value. So another is the operator's,
  // and is not undone.
  Status impose(const Path& file, std::string_view value) const;
  // What each file held before the first set() of it.
  std::map<Path, std::string> originals() const;
  // Writes those back, and removes the ledger. One that the kernel refuses is logged.
  void restore() const;
  // The same for one file, which leaves the ledger.
  void restore(const Path& file) const;

 private:
  // What the file held, and then any value that was imposed.
  std::vector<std::string> values_of(const Path& file) const;
  Status record(const Path& file, const std::vector<std::string>& values) const;

  Path ledger_;
};

}  // namespace spillway
