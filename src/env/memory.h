#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace spillway {

// A slab's worth of memory, zero at first. Destroying it starts its return to the system, unless a
// MemoryRecord names it.
class MemorySlab {
 public:
  virtual ~MemorySlab() = default;

  virtual MutableBytes bytes() = 0;
};

// A few bytes that outlast the process, with the slab that they name, but not a reboot. Destroying
// it leaves both for the next process, as a kill does.
class MemoryRecord {
 public:
  static constexpr size_t kMaxSize = 4088;

  virtual ~MemoryRecord() = default;

  // Replaces all of it, or after a kill none. `slab` may be null; else it must live until the next
  // write() or erase(), if there is one.
  virtual void write(Bytes contents, MemorySlab* slab) = 0;
  // Only the destructor may follow.
  virtual void erase() = 0;
};

// What an earlier process has left.
struct KeptRecord {
  std::vector<std::byte> contents;
  std::unique_ptr<MemorySlab> slab;  // Null if it names none.
  std::unique_ptr<MemoryRecord> record;
};

// Where a donor gets the memory that it lends. No call takes time in proportion to a slab's size.
class Memory {
 public:
  virtual ~Memory() = default;

  virtual Result<std::unique_ptr<MemorySlab>> allocate(uint64_t size) = 0;

  // Whether anything can outlast the process. If not, there are no records.
  virtual bool is_lasting() const = 0;
  virtual Result<std::unique_ptr<MemoryRecord>> allocate_record() = 0;
  // Call it once, before allocating anything.
  virtual Result<std::vector<KeptRecord>> take_kept() = 0;

  // Of the slabs that exist, how much the system has yet to be asked for.
  virtual uint64_t untouched_bytes() const { return 0; }

  // Calls `done`, later, once the system has the memory of every slab destroyed so far.
  virtual void after_returns(std::function<void()> done) = 0;
};

}  // namespace spillway
