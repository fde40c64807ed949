#include "donor/slab_record.h"

namespace spillway {
namespace {

// The charter, the notes and the proof follow.
struct FixedPart {
  uint64_t clock;
  SlabLabel label;
  uint32_t size;
  PublicKey voucher;
  Address donor;
  uint16_t charter_size;
  SlabState state;
  uint8_t disk_is_current;
  uint8_t is_torn;
  uint8_t has_proof;
};
static_assert(sizeof(FixedPart) + kMaxCharterSize + kMaxNotesSize + sizeof(DiskProof) <=
              MemoryRecord::kMaxSize);

}  // namespace

SlabLabel SlabLabel::of(const Tenant& tenant, SlabId id) {
  return {tenant.token, id, tenant.origin,
          Name::of_volume(tenant.name, tenant.host, tenant.volume_id, tenant.key)};
}

void SlabLabel::describe(Tenant& tenant) const {
  tenant.name = name.printable();
  tenant.host = name.host_part().printable();  // It was escaped before.
  tenant.volume_id = name.id_part();
  tenant.learn_key(name);
  tenant.origin = origin;
}

std::vector<std::byte> SlabRecord::encode() const {
  CHECK(header.charter.size() <= kMaxCharterSize && header.notes.size() <= kMaxNotesSize);
  const FixedPart fixed{.clock = header.clock,
                        .label = label,
                        .size = size,
                        .voucher = header.voucher,
                        .donor = donor,
                        .charter_size = static_cast<uint16_t>(header.charter.size()),
                        .state = header.state,
                        .disk_is_current = static_cast<uint8_t>(disk_is_current),
                        .is_torn = static_cast<uint8_t>(is_torn),
                        .has_proof = static_cast<uint8_t>(proof.has_value())};
  std::vector<std::byte> bytes;
  for (const Bytes part : {bytes_of(fixed), Bytes(header.charter), Bytes(header.notes),
                           proof ? bytes_of(*proof) : Bytes()}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return bytes;
}

std::optional<SlabRecord> SlabRecord::decode(Bytes bytes) {
  const auto fixed =
      spillway::decode<FixedPart>(bytes.first(std::min(bytes.size(), sizeof(FixedPart))));
  const size_t proof_size = fixed && fixed->has_proof != 0 ? sizeof(DiskProof) : 0;
  if (!fixed || fixed->charter_size + proof_size > bytes.size() - sizeof(FixedPart)) {
    return std::nullopt;
  }
  const auto proof = spillway::decode<DiskProof>(bytes.last(proof_size));
  bytes = bytes.first(
      std::min(bytes.size() - proof_size, sizeof(FixedPart) + fixed->charter_size + kMaxNotesSize));
  const auto charter = bytes.begin() + sizeof(FixedPart);
  const auto notes = charter + fixed->charter_size;
  return SlabRecord{.label = fixed->label,
                    .donor = fixed->donor,
                    .size = fixed->size,
                    .disk_is_current = fixed->disk_is_current != 0,
                    .is_torn = fixed->is_torn != 0,
                    .header = {.state = fixed->state,
                               .clock = fixed->clock,
                               .voucher = fixed->voucher,
                               .charter = {charter, notes},
                               .notes = {notes, bytes.end()}},
                    .proof = proof};
}

}  // namespace spillway
