#pragma once

#include <cstring>

#include "base/size.h"
#include "volume/page_store.h"

namespace spillway::bench {

// Contents that no other volume, page or version has, so that any mix-up shows.
struct Stamp {
  uint64_t volume;
  PageNumber page;
  uint32_t version;

  void write(std::byte* data) const {
    for (size_t at = 0; at < kPageSize; at += sizeof(uint64_t)) {
      const uint64_t word = word_at(at);
      std::memcpy(data + at, &word, sizeof(word));
    }
  }

  bool matches(const std::byte* data) const {
    uint64_t differences = 0;
    for (size_t at = 0; at < kPageSize; at += sizeof(uint64_t)) {
      uint64_t word = 0;
      std::memcpy(&word, data + at, sizeof(word));
      differences |= word ^ word_at(at);
    }
    return differences == 0;
  }

 private:
  uint64_t word_at(size_t offset) const {
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    return (volume ^ (static_cast<uint64_t>(page) << 32 | version)) * kOdd + offset;
  }
};

}  // namespace spillway::bench
