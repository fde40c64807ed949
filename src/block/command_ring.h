#pragma once

#include <memory>
#include <optional>
#include <span>

#include "base/result.h"
#include "block/locked_buffer.h"
#include "os/fd.h"

struct io_uring;

namespace spillway::block {

// An io_uring that carries commands to a driver. It belongs to one thread.
class CommandRing {
 public:
  struct Completion {
    uint64_t tag;
    int result;  // An errno, negated, if below zero.
  };

  // For up to `capacity` commands at once.
  static Result<CommandRing> create(unsigned capacity);
  // Also keeps the kernel from moving these pages, for as long as the ring lasts. Compaction moves
  // even locked pages, and a killed server cannot wait for that to end.
  static Result<CommandRing> create_and_pin(unsigned capacity, const LockedBuffer& buffers);

  // Readable while there is a completion.
  int descriptor() const;
  void add(const Fd& driver, uint32_t opcode, std::span<const std::byte> command, uint64_t tag);
  // Sends what has been added, and waits for that many completions. If it fails, call it again.
  Status submit(unsigned completions = 0);
  std::optional<Completion> take_completion();

 private:
  struct Close {
    void operator()(io_uring* ring) const;
  };

  explicit CommandRing(io_uring* ring) : ring_(ring) {}

  std::unique_ptr<io_uring, Close> ring_;
};

}  // namespace spillway::block
