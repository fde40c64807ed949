#include "pager/pages/fingerprint.h"

#include <immintrin.h>

#include <cstring>

#include "base/size.h"
#include "os/system_random.h"

// The page's words are taken in pairs (a, b), and the hash is the sum of (a + k)(b + l) in the
// field GF(2^64), with fresh key words k and l for each pair. That is Winograd's inner product:
// two different pages agree for one key in 2^64. Each half of a fingerprint has its own key.
namespace spillway::pager {
namespace {

using Wide = __uint128_t;

struct alignas(64) Key {
  std::array<std::byte, kPageSize> masks;
  std::array<Wide, 4> narrowing;  // The last only fills the cache line.
};

const std::array<Key, 2>& keys() {
  static const auto drawn = SystemRandom().draw<std::array<Key, 2>>();
  return drawn;
}

// Modulo x^64 + x^4 + x^3 + x + 1, which is irreducible.
[[gnu::target("pclmul")]] uint64_t reduce(__m128i sum) {
  const __m128i tail = _mm_cvtsi64_si128(0x1B);
  const __m128i once = _mm_clmulepi64_si128(sum, tail, 0x01);
  const __m128i twice = _mm_clmulepi64_si128(once, tail, 0x01);
  return _mm_cvtsi128_si64(sum ^ once ^ twice);
}

template <typename Vector>
[[gnu::always_inline]] inline void load(Vector& into, const std::byte* from) {
  std::memcpy(&into, from, sizeof into);
}

[[gnu::target("pclmul,vpclmulqdq,avx2")]] uint64_t carryless_hash(const std::byte* page,
                                                                  const Key& key) {
  __m256i sums{};
#pragma GCC unroll 4
  for (size_t at = 0; at < kPageSize; at += sizeof sums) {
    __m256i pairs;
    __m256i mask;
    load(pairs, page + at);
    load(mask, &key.masks[at]);
    sums ^= _mm256_clmulepi64_epi128(pairs ^ mask, pairs ^ mask, 0x01);
  }
  return reduce(_mm256_castsi256_si128(sums) ^ _mm256_extracti128_si256(sums, 1));
}

// The same sum over the integers, which is UMAC's NH. Multiply-add-shift narrows it to 64 bits, and
// adds another chance in 2^64 of a collision.
uint64_t integer_hash(const std::byte* page, const Key& key) {
  Wide sum = 0;
#pragma GCC unroll 4
  for (size_t at = 0; at < kPageSize; at += sizeof sum) {
    const auto word = [&](size_t offset) {
      uint64_t value = 0;
      uint64_t mask = 0;
      load(value, page + offset);
      load(mask, &key.masks[offset]);
      return value + mask;
    };
    sum += Wide{word(at)} * word(at + sizeof(uint64_t));
  }
  const auto& [low, high, constant, unused] = key.narrowing;
  return (low * static_cast<uint64_t>(sum) + high * (sum >> 64) + constant) >> 64;
}

}  // namespace

Fingerprint fingerprint_of(const std::byte* page) {
  static const bool has_wide_multiplier = __builtin_cpu_supports("vpclmulqdq");
  if (!has_wide_multiplier) {
    return portable_fingerprint_of(page);
  }
  return {carryless_hash(page, keys()[0]), carryless_hash(page, keys()[1])};
}

Fingerprint portable_fingerprint_of(const std::byte* page) {
  return {integer_hash(page, keys()[0]), integer_hash(page, keys()[1])};
}

bool is_all_zeros(const std::byte* page) {
  return page[0] == std::byte{0} && std::memcmp(page, page + 1, kPageSize - 1) == 0;
}

}  // namespace spillway::pager
