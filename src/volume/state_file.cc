#include "volume/state_file.h"

#include <isa-l/crc64.h>

namespace spillway {
namespace {

constexpr std::array<char, 8> kStateMagic = {'s', 'p', 'w', 's', 't', 'a', 't', 'e'};

// The first two fields are the same in every version.
struct StatePreamble {
  std::array<char, 8> magic;
  uint32_t version;
  uint32_t fixed_size;
  uint64_t checksum;  // Of the fixed part.
};

uint64_t checksum_of(Bytes bytes) {
  return crc64_ecma_refl(0, reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
}

size_t start_of_changing_part(size_t fixed_size) {
  return round_up(sizeof(StatePreamble) + fixed_size, sizeof(uint64_t));
}

}  // namespace

Error damaged_state(std::string_view file) {
  return failure("its state file `{}` is damaged", file);
}

Status StateFile::write(StateStore& store, const std::string& name, Bytes fixed, Bytes changing) {
  const StatePreamble preamble{kStateMagic, kStateVersion, static_cast<uint32_t>(fixed.size()),
                               checksum_of(fixed)};
  std::vector<std::byte> contents(start_of_changing_part(fixed.size()) + changing.size());
  std::ranges::copy(fixed, std::ranges::copy(bytes_of(preamble), contents.begin()).out);
  std::ranges::copy_backward(changing, contents.end());
  return store.write(name, contents);
}

Status StateFile::write_unreadable(StateStore& store, const std::string& name) {
  return store.write(name, bytes_of(StatePreamble{kStateMagic, UINT32_MAX, 0, checksum_of({})}));
}

Result<StateFile> StateFile::open(StateStore& store, const std::string& name) {
  StateFile file;
  TRY_ASSIGN(file.file_, store.map(name));
  const MutableBytes all = file.file_.bytes;
  const auto preamble = decode_front<StatePreamble>(all);
  if (!preamble || preamble->magic != kStateMagic) {
    return damaged_state(name);
  }
  if (preamble->version != kStateVersion) {
    return failure("its state has version {}, and this program knows only version {}",
                   preamble->version, kStateVersion);
  }
  if (start_of_changing_part(preamble->fixed_size) > all.size()) {
    return damaged_state(name);
  }
  file.fixed_ = all.subspan(sizeof(StatePreamble), preamble->fixed_size);
  file.changing_ = all.subspan(start_of_changing_part(preamble->fixed_size));
  const bool is_padded_with_zeros =
      std::all_of(std::to_address(file.fixed_.end()), Bytes(file.changing_).data(),
                  [](std::byte one) { return one == std::byte{0}; });
  if (checksum_of(file.fixed_) != preamble->checksum || !is_padded_with_zeros) {
    return damaged_state(name);
  }
  return file;
}

}  // namespace spillway
