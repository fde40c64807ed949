#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"

namespace spillway {

// A slab's worth of memory, zero at first. Destroying it starts its return to the system.
class MemorySlab {
 public:
  virtual ~MemorySlab() = default;

  virtual MutableBytes bytes() = 0;
};

// Where a donor gets the memory that it lends. No call takes time in proportion to a slab's size.
class Memory {
 public:
  virtual ~Memory() = default;

  virtual Result<std::unique_ptr<MemorySlab>> allocate(uint64_t size) = 0;

  // Of the slabs that exist, how much the system has yet to be asked for.
  virtual uint64_t untouched_bytes() const { return 0; }

  // Calls `done`, later, once the system has the memory of every slab destroyed so far.
  virtual void after_returns(std::function<void()> done) = 0;
};

}  // namespace spillway
