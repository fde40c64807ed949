#pragma once

#include <list>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/size.h"
#include "env/disk.h"
#include "env/memory.h"

namespace spillway::sim {

class Machine;

// A disk that does one thing at a time. Each takes effect when it ends.
class SimulatedDisk final : public Disk {
 public:
  // A lasting slab whose process has ended.
  struct Left {
    std::vector<std::byte> label;
    std::vector<std::byte> contents;
    std::vector<std::byte> note;
    DiskStamp stamp;
  };

  explicit SimulatedDisk(Machine& machine) : machine_(machine) {}

  Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size) override;
  Result<std::unique_ptr<DiskSlab>> allocate_probe(uint64_t size) override;
  Result<std::unique_ptr<DiskSlab>> allocate_lasting(uint64_t size, Bytes label) override;
  std::vector<KeptSlab> take_kept() override;
  uint64_t loading_bytes() const override { return is_loading ? kPageSize : 0; }
  uint64_t room() const override { return minus_or_zero(limit, used_); }
  uint64_t used() const;
  // What the next process would find if this one died now.
  std::vector<Left> back_up() const;
  uint64_t written_bytes() const { return written_bytes_; }
  // While it hangs, it starts on nothing.
  void set_hung(bool hung);
  bool is_hung() const { return hung_; }

  std::vector<Left> left;  // A test may wipe or spoil them.
  uint64_t limit = UINT64_MAX;
  Duration latency = 100us;
  uint64_t rate = 1 * kGiB;  // Bytes a second.
  bool is_loading = false;
  bool writes_fail = false;
  bool reads_fail = false;
  std::optional<uint32_t> bad_offset;  // In each slab. A read that covers it fails.

 private:
  class Slab;

  struct Operation {
    std::vector<Extent> extents;
    std::weak_ptr<void> wanted;
    std::function<void(std::span<const Extent>)> work;
  };

  void start_next();
  void finish();

  Machine& machine_;
  uint64_t used_ = 0;
  uint64_t written_bytes_ = 0;
  std::list<const Slab*> slabs_;
  std::list<Operation> queue_;
  bool busy_ = false;  // With the first of them.
  bool hung_ = false;
};

class SimulatedMemory final : public Memory {
 public:
  explicit SimulatedMemory(Machine& machine) : machine_(machine) {}

  Result<std::unique_ptr<MemorySlab>> allocate(uint64_t size) override;
  bool is_lasting() const override { return outlasts_process; }
  Result<std::unique_ptr<MemoryRecord>> allocate_record() override;
  Result<std::vector<KeptRecord>> take_kept() override;
  void after_returns(std::function<void()> done) override;

  // Loses what outlasted the last process. No donor may be running.
  void reboot();

  uint64_t used() const { return used_; }
  // Oldest first. A test may look at what a donor holds, or spoil it.
  std::list<std::vector<std::byte>>& slabs() { return slabs_; }

  bool outlasts_process = false;  // Set it before a donor starts.

 private:
  class Slab;
  class Record;
  using Contents = std::list<std::vector<std::byte>>::iterator;

  struct Entry {
    std::vector<std::byte> bytes;
    std::optional<Contents> slab;
  };

  void free(Contents slab);

  Machine& machine_;
  uint64_t used_ = 0;
  std::list<std::vector<std::byte>> slabs_;
  std::list<Entry> records_;
};

}  // namespace spillway::sim
