#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "pager/process/memory/fault_sample.h"

namespace spillway::pager {

// Finds a thread that is working through arrays of pointers, as a sort does. Its faults look
// random, but the next ones are written in its own memory.
//
// An array is first found by a register, or a word of the stack, that points at the pointer which
// has faulted. From then on, each fault's pointer is looked for a little further along. Nothing
// that is read here is trusted: it only chooses pages.
class PointerWalks {
 public:
  class Memory {
   public:
    // At most two pages. False unless both are in.
    virtual bool peek(uintptr_t address, std::span<uint64_t> into) = 0;
    // The places of the first few that lie in pages that are out, with nobody bringing them.
    virtual std::vector<size_t> find_missing(std::span<const uint64_t> addresses, size_t most) = 0;

   protected:
    ~Memory() = default;
  };

  static constexpr size_t kLargestWindow = 48;

  // For a fault on a page that is out. Returns the pages that the thread will want next.
  std::vector<uintptr_t> note_fault(const FaultSample& fault, Memory& memory);

 private:
  struct Cursor {
    uintptr_t position = 0;  // The last element that faulted, or was sent for.
    intptr_t step = 0;       // Divides all its moves so far.
    size_t window = 0;       // In missing pages.
    uint64_t patience = 0;   // How many more faults may pass it by.
  };

  static std::optional<std::vector<uintptr_t>> follow(Cursor& cursor, int direction,
                                                      uintptr_t fault, Memory& memory);
  void search(const FaultSample& fault, Memory& memory);
  void add_cursor(uintptr_t element);

  std::array<Cursor, 8> cursors_{};  // The last to be followed comes first.
  uint64_t pause_ = 0;               // In faults, between searches. One takes as long as a fault.
  uint64_t since_search_ = 0;
};

}  // namespace spillway::pager
