#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/result.h"

namespace spillway::sweep {

// Copies the kernel's memory, under none of its locks. One thread at a time may use it.
class KernelMemory {
 public:
  static constexpr size_t kMostBytes = 4096;

  // The real one, which needs CAP_BPF and CAP_PERFMON.
  static Result<std::shared_ptr<KernelMemory>> open();
  virtual ~KernelMemory() = default;

  // The copy is valid until the next call. It fails where nothing is mapped.
  virtual Result<std::span<const std::byte>> read(uint64_t address, size_t bytes) = 0;
};

}  // namespace spillway::sweep
