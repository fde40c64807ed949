#include "sweep/kernel_types.h"

#include <bit>
#include <cstring>

#include "base/bits.h"

namespace spillway::sweep {

Result<std::shared_ptr<btf>> read_running_types() {
  constexpr const char* kFile = "/sys/kernel/btf/vmlinux";
  btf* const types = ::btf__parse_raw(kFile);
  if (types == nullptr) {
    return errno_failure("reading {} (CONFIG_DEBUG_INFO_BTF)", kFile);
  }
  return std::shared_ptr<btf>(types, ::btf__free);
}

uint64_t Field::in(std::span<const std::byte> structure) const {
  static_assert(std::endian::native == std::endian::little);
  CHECK(end() <= structure.size());
  uint64_t value = 0;
  std::memcpy(&value, &structure[bit_offset / 8], end() - bit_offset / 8);
  return value >> bit_offset % 8 & low_bits(bits);
}

}  // namespace spillway::sweep
