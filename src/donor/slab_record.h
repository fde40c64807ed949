#pragma once

// What a donor leaves for the next; see docs/disk-format.md.

#include <optional>

#include "donor/tenant.h"

namespace spillway {

// Whose a slab is. The disk keeps this with its bytes.
struct SlabLabel {
  Token token;
  SlabId id;
  Origin origin;
  Name name;

  static SlabLabel of(const Tenant& tenant, SlabId id);
  void describe(Tenant& tenant) const;
};

// What lasting memory keeps of a slab, whether its bytes are there too or parked.
struct SlabRecord {
  SlabLabel label;
  Address donor;
  uint32_t size;
  bool disk_is_current;  // The disk that was in use had all that was acknowledged.
  bool is_torn;
  SlabHeader header;
  std::optional<DiskProof> proof;  // Earlier releases wrote none.

  std::vector<std::byte> encode() const;
  static std::optional<SlabRecord> decode(Bytes bytes);
};

}  // namespace spillway
