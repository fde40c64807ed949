#pragma once

#include <vector>

#include "volume/member.h"

namespace spillway {

// Sends several small reads of one slab as one request. A request costs both ends far more than a
// page does, and the kernel asks for scattered pages one by one. See journal/page-path.md.
class ReadJoiner {
 public:
  // The first page of a request waits for the last.
  static constexpr uint64_t kMostPages = 32;

  explicit ReadJoiner(uint64_t page_size) : most_bytes_(kMostPages * page_size) {}

  // As Member::read(), but nothing is sent before flush(), and the member must last until then.
  // All reads that are sent together have the same outcome.
  void read(Member& member, std::span<const Extent> extents, Urgency urgency, Tagging tagging,
            Member::Done done);
  void flush();

 private:
  struct Part {
    uint64_t size;
    Member::Done done;
  };

  struct Request {
    Member* member;
    Urgency urgency;
    Tagging tagging;
    uint64_t size = 0;
    std::vector<Extent> extents;
    std::vector<Part> parts;
  };

  static void answer(std::span<const Part> parts, Outcome outcome, Bytes payload);

  uint64_t most_bytes_;
  std::vector<Request> requests_;
};

}  // namespace spillway
