#pragma once

#include <bpf/btf.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/result.h"
#include "sweep/kernel_memory.h"

namespace spillway::sweep {

// The running kernel's description of its own types (BTF). It takes some megabytes.
Result<std::shared_ptr<btf>> read_running_types();

// An integer or a pointer inside one of the kernel's structures.
struct Field {
  uint32_t bit_offset = 0;
  uint32_t bits = 64;

  // How many of the structure's bytes it takes to include this field.
  size_t end() const { return (bit_offset + bits + 7) / 8; }
  uint64_t in(std::span<const std::byte> structure) const;
};

// Looks things up in BTF, and remembers the first that was required and is missing.
class TypeFinder {
 public:
  enum class Kind : uint8_t { kInteger, kPointer };

  // `subject` is what the failure calls the things that are looked for.
  TypeFinder(const btf& types, const char* subject) : types_(&types), subject_(subject) {}

  const Status& status() const { return status_; }
  void require(bool found, std::string_view what) {
    if (!found && status_) {
      status_ = failure("this kernel's {} are of an unknown kind: {} has changed", subject_, what);
    }
  }

  bool has(const char* structure, const char* name) const {
    return member(structure, name).type != nullptr;
  }

  size_t size_of(const char* structure) {
    const btf_type* type = named(structure);
    require(type != nullptr && type->size <= KernelMemory::kMostBytes, structure);
    return type != nullptr ? type->size : 0;
  }

  // An atomic_long_t, which is a structure around one integer, counts as an integer.
  Field field(const char* structure, const char* name, Kind kind) {
    const auto [type, place] = member(structure, name);
    require(type != nullptr && place.bit_offset % 8 + place.bits <= 64 &&
                place.end() <= KernelMemory::kMostBytes &&
                (kind == Kind::kPointer
                     ? btf_is_ptr(type)
                     : btf_is_int(type) || (btf_is_struct(type) && btf_vlen(type) == 1)),
            fmt::format("{}.{}", structure, name));
    return place;
  }

  // In bytes. Unlike a field, it may lie anywhere in a large structure.
  uint64_t pointer_offset(const char* structure, const char* name) {
    const auto [type, place] = member(structure, name);
    require(type != nullptr && btf_is_ptr(type), fmt::format("{}.{}", structure, name));
    return place.bit_offset / 8;
  }

  Field pointer_to_elements(const char* structure, const char* name, size_t element_bytes) {
    const Field place = field(structure, name, Kind::kPointer);
    require(status_ && ::btf__resolve_size(types_, member(structure, name).type->type) ==
                           static_cast<int64_t>(element_bytes),
            fmt::format("what {}.{} points to", structure, name));
    return place;
  }

  // Zero if there is no such array.
  uint32_t array_length(const char* structure, const char* name) const {
    const btf_type* type = member(structure, name).type;
    return type != nullptr && btf_is_array(type) ? btf_array(type)->nelems : 0;
  }

  // Zero if there is no such function.
  uint32_t function(const char* name) const {
    return std::max(::btf__find_by_name_kind(types_, name, BTF_KIND_FUNC), 0);
  }

  uint32_t enumerator(std::string_view name) {
    for (uint32_t id = 1; id < ::btf__type_cnt(types_); ++id) {
      const btf_type* type = ::btf__type_by_id(types_, id);
      for (int i = 0; btf_is_enum(type) && i < btf_vlen(type); ++i) {
        if (::btf__name_by_offset(types_, btf_enum(type)[i].name_off) == name) {
          return btf_enum(type)[i].val;
        }
      }
    }
    require(false, name);
    return 0;
  }

 private:
  struct Member {
    const btf_type* type = nullptr;  // Without typedefs and qualifiers.
    Field place;
  };

  const btf_type* by_id(int id) const { return id > 0 ? ::btf__type_by_id(types_, id) : nullptr; }
  const btf_type* named(const char* structure) const {
    return by_id(::btf__find_by_name_kind(types_, structure, BTF_KIND_STRUCT));
  }

  Member member(const char* structure, std::string_view name) const {
    return member_of(named(structure), name);
  }

  // It looks inside unnamed structures and unions too.
  Member member_of(const btf_type* type, std::string_view name) const {
    for (int i = 0; type != nullptr && btf_is_composite(type) && i < btf_vlen(type); ++i) {
      const btf_member& found = btf_members(type)[i];
      if (found.name_off == 0) {
        if (Member inner = member_of(by_id(::btf__resolve_type(types_, found.type)), name);
            inner.type != nullptr) {
          inner.place.bit_offset += btf_member_bit_offset(type, i);
          return inner;
        }
      } else if (::btf__name_by_offset(types_, found.name_off) == name) {
        const uint32_t bits = btf_member_bitfield_size(type, i);
        const auto bytes = static_cast<uint32_t>(::btf__resolve_size(types_, found.type));
        return {by_id(::btf__resolve_type(types_, found.type)),
                {btf_member_bit_offset(type, i), bits != 0 ? bits : 8 * bytes}};
      }
    }
    return {};
  }

  const btf* types_;
  const char* subject_;
  Status status_;
};

}  // namespace spillway::sweep
