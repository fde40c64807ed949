#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "volume/protection.h"

namespace spillway {

// The next larger number with as many bits set.
inline uint64_t next_combination(uint64_t bits) {
  const uint64_t carried = bits + (bits & -bits);
  return carried | ((bits ^ carried) >> (std::countr_zero(bits) + 2));
}

// Reed-Solomon over one row of a stripe: `data` pages and then `spare` pages of parity.
class ErasureCode {
 public:
  ErasureCode(Protection shape, size_t page_size);

  // `row` points to each of the row's pages. Fills in the parity.
  void encode(std::byte* const* row);

  // Computes data page `lost` from the pages whose bits are set in `sources`: exactly `data` of
  // them. `row` holds the row's pages one after another.
  void decode(const std::byte* row, uint64_t sources, unsigned lost, std::byte* page);

 private:
  Protection shape_;
  size_t page_size_;
  std::vector<unsigned char> matrix_;
  std::vector<unsigned char> encode_tables_;

  // Of the last decode, since a lost member makes many in a row that are alike.
  uint64_t sources_ = 0;
  unsigned lost_ = 0;
  std::vector<unsigned char> decode_tables_;
};

}  // namespace spillway
