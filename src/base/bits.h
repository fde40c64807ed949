#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace spillway {

constexpr uint64_t bit(size_t index) {
  return uint64_t{1} << index;
}

// The lowest `count` bits, up to all 64.
constexpr uint64_t low_bits(size_t count) {
  return count >= 64 ? ~uint64_t{0} : bit(count) - 1;
}

// `for (unsigned i : SetBits(mask))` visits the set bits of a copy of the mask, lowest first.
class SetBits {
 public:
  explicit constexpr SetBits(uint64_t mask) : mask_(mask) {}

  SetBits begin() const { return *this; }
  SetBits end() const { return SetBits(0); }
  unsigned operator*() const { return std::countr_zero(mask_); }
  void operator++() { mask_ &= mask_ - 1; }
  bool operator==(const SetBits&) const = default;

 private:
  uint64_t mask_;
};

}  // namespace spillway
