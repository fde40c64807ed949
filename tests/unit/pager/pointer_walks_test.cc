#include "pager/policy/pointer_walks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "base/size.h"

namespace spillway::pager {
namespace {

// An array of pointers to pages in random order, of which every fourth is out.
class PointerArray final : public PointerWalks::Memory {
 public:
  static constexpr uintptr_t kArray = uintptr_t{1} << 40;
  static constexpr uintptr_t kTargets = uintptr_t{1} << 41;
  static constexpr size_t kElements = 8192;
  static constexpr size_t kOut = kElements / 4;

  explicit PointerArray(size_t stride) : stride_(stride), words_(kElements * stride) {
    std::vector<size_t> order(kElements);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::shuffle(order, std::minstd_rand());
    for (size_t i = 0; i < kElements; ++i) {
      words_[i * stride] = kTargets + order[i] * kPageSize;
      if (order[i] % 4 == 0) {
        out_.insert(words_[i * stride]);
      }
    }
  }

  bool peek(uintptr_t address, std::span<uint64_t> into) override {
    const size_t first = (address - kArray) / sizeof(uint64_t);
    const bool inside = first < words_.size() && into.size() <= words_.size() - first;
    if (inside) {
      std::copy_n(&words_[first], into.size(), into.begin());
    }
    return inside;
  }

  std::vector<size_t> find_missing(std::span<const uint64_t> addresses, size_t most) override {
    std::vector<size_t> places;
    for (size_t i = 0; i < addresses.size() && places.size() < most; ++i) {
      if (out_.contains(round_down(addresses[i], kPageSize))) {
        places.push_back(i);
      }
    }
    return places;
  }

  // Follows one element's pointer, with the element's address in a register.
  void visit(size_t element) {
    const uintptr_t target = words_[element * stride_];
    if (out_.erase(target) > 0) {
      ++faults;
      const FaultSample fault{target + 24, {kArray + element * stride_ * sizeof(uint64_t)}};
      for (const uintptr_t page : walks_.note_fault(fault, *this)) {
        fetched_ahead += out_.erase(page);
      }
    }
  }

  size_t faults = 0;
  size_t fetched_ahead = 0;

 private:
  size_t stride_;
  std::vector<uint64_t> words_;
  std::set<uintptr_t> out_;
  PointerWalks walks_;
};

TEST(PointerWalks, ReadAheadOfAWalkInEitherDirectionAndAtAnyStride) {
  for (const size_t stride : {1, 4}) {
    for (const bool backwards : {false, true}) {
      PointerArray array(stride);
      for (size_t i = 0; i < PointerArray::kElements; ++i) {
        array.visit(backwards ? PointerArray::kElements - 1 - i : i);
      }
      EXPECT_LT(array.faults, PointerArray::kOut / 10) << stride << " " << backwards;
    }
  }
}

TEST(PointerWalks, FetchLittleForProbesAtRandom) {
  PointerArray array(1);
  std::minstd_rand random;
  for (size_t i = 0; i < PointerArray::kElements / 4; ++i) {
    array.visit(random() % PointerArray::kElements);
  }
  EXPECT_LT(array.fetched_ahead, array.faults / 10);
}

TEST(PointerWalks, FetchLittleForAWalkThatFollowsFewOfThePointers) {
  PointerArray array(1);
  std::minstd_rand random;
  for (size_t i = 0; i < PointerArray::kElements; i += 1 + random() % 40) {
    array.visit(i);
  }
  EXPECT_LT(array.fetched_ahead, array.faults / 4);
}

}  // namespace
}  // namespace spillway::pager
