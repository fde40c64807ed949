#include "volume/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>

#include "base/bits.h"

namespace spillway {
namespace {

constexpr size_t kTableBytes = 32;  // ISA-L's expansion of one coefficient.

unsigned char* for_isal(const std::byte* page) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(page));
}

}  // namespace

ErasureCode::ErasureCode(Protection shape, size_t page_size)
    : shape_(shape),
      page_size_(page_size),
      matrix_(size_t{shape.width()} * shape.data),
      encode_tables_(kTableBytes * shape.data * shape.spare),
      decode_tables_(kTableBytes * shape.data) {
  const auto data = static_cast<int>(shape.data);
  // A Cauchy matrix, unlike ISA-L's Vandermonde one, can be inverted whichever rows survive.
  gf_gen_cauchy1_matrix(matrix_.data(), static_cast<int>(shape.width()), data);
  ec_init_tables(data, static_cast<int>(shape.spare), &matrix_[size_t{shape.data} * shape.data],
                 encode_tables_.data());
}

void ErasureCode::encode(std::byte* const* row) {
  std::array<unsigned char*, Protection::kMaxWidth> pages{};
  std::transform(row, row + shape_.width(), pages.begin(), for_isal);
  ec_encode_data(static_cast<int>(page_size_), static_cast<int>(shape_.data),
                 static_cast<int>(shape_.spare), encode_tables_.data(), pages.data(),
                 &pages[shape_.data]);
}

void ErasureCode::decode(const std::byte* row, uint64_t sources, unsigned lost, std::byte* page) {
  const size_t data = shape_.data;
  CHECK(static_cast<size_t>(std::popcount(sources)) == data && lost < data);
  std::array<unsigned char*, Protection::kMaxWidth> pages{};
  std::array<unsigned char, size_t{Protection::kMaxWidth} * Protection::kMaxWidth> survivors;
  size_t count = 0;
  for (const unsigned member : SetBits(sources)) {
    std::copy_n(&matrix_[member * data], data, &survivors[count * data]);
    pages[count++] = for_isal(row + member * page_size_);
  }
  if (sources != sources_ || lost != lost_) {
    decltype(survivors) inverse;
    CHECK(gf_invert_matrix(survivors.data(), inverse.data(), static_cast<int>(data)) == 0);
    ec_init_tables(static_cast<int>(data), 1, &inverse[lost * data], decode_tables_.data());
    sources_ = sources;
    lost_ = lost;
  }
  unsigned char* result = for_isal(page);
  ec_encode_data(static_cast<int>(page_size_), static_cast<int>(data), 1, decode_tables_.data(),
                 pages.data(), &result);
}

}  // namespace spillway
