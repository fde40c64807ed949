#include "sweep/swap_layout.h"

#include <bpf/btf.h>
#include <unistd.h>

#include <bit>
#include <cstring>
#include <memory>
#include <string_view>

#include "base/bits.h"
#include "base/size.h"
#include "sweep/kernel_memory.h"
#include "sweep/slot_reader.h"

namespace spillway::sweep {
namespace {

enum class Kind : uint8_t { kInteger, kPointer };

// Looks things up in BTF, and remembers the first that was required and is missing.
class TypeFinder {
 public:
  explicit TypeFinder(const btf& types) : types_(&types) {}

  const Status& status() const { return status_; }
  void require(bool found, std::string_view what) {
    if (!found && status_) {
      status_ = failure("this kernel's swap tables are of an unknown kind: {} has changed", what);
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
    const btf_type* type = named(structure);
    for (int i = 0; type != nullptr && i < btf_vlen(type); ++i) {
      const btf_member& found = btf_members(type)[i];
      if (::btf__name_by_offset(types_, found.name_off) == name) {
        const uint32_t bits = btf_member_bitfield_size(type, i);
        const auto bytes = static_cast<uint32_t>(::btf__resolve_size(types_, found.type));
        return {by_id(::btf__resolve_type(types_, found.type)),
                {btf_member_bit_offset(type, i), bits != 0 ? bits : 8 * bytes}};
      }
    }
    return {};
  }

  const btf* types_;
  Status status_;
};

constexpr const char* kArea = "swap_info_struct";
constexpr const char* kCluster = "swap_cluster_info";

// SWAPFILE_CLUSTER is a macro, which BTF lacks. It is a huge page if those are swapped whole. With
// a wrong answer the clusters' counts disagree with their slots, and so nothing is dropped.
uint64_t slots_in_a_cluster(const TypeFinder& find) {
  if (const uint32_t entries = find.array_length("swap_table", "entries")) {
    return entries;
  }
  const uint32_t orders = std::max(find.array_length(kArea, "nonfull_clusters"),
                                   find.array_length("percpu_cluster", "next"));
  return orders > 1 || find.function("split_swap_cluster") != 0 ? 512 : 256;
}

Result<SwapLayout> read_running_layout() {
  constexpr const char* kFile = "/sys/kernel/btf/vmlinux";
  if (::getpagesize() != kPageSize) {
    return failure("this kernel's pages are not of 4 KiB");
  }
  const std::unique_ptr<btf, void (*)(btf*)> types(::btf__parse_raw(kFile), ::btf__free);
  if (!types) {
    return errno_failure("reading {} (CONFIG_DEBUG_INFO_BTF)", kFile);
  }
  return parse_swap_layout(*types);
}

}  // namespace

uint64_t Field::in(std::span<const std::byte> structure) const {
  static_assert(std::endian::native == std::endian::little);
  CHECK(end() <= structure.size());
  uint64_t value = 0;
  std::memcpy(&value, &structure[bit_offset / 8], end() - bit_offset / 8);
  return value >> bit_offset % 8 & low_bits(bits);
}

Result<SwapLayout> parse_swap_layout(const btf& types) {
  TypeFinder find(types);
  SwapLayout layout{
      .area_bytes = find.size_of(kArea),
      .flags = find.field(kArea, "flags", Kind::kInteger),
      .bdev = find.field(kArea, "bdev", Kind::kPointer),
      .swap_file = find.field(kArea, "swap_file", Kind::kPointer),
      .max = find.field(kArea, "max", Kind::kInteger),
      .inuse_pages = find.field(kArea, "inuse_pages", Kind::kInteger),
      .cluster_info = find.pointer_to_elements(kArea, "cluster_info", find.size_of(kCluster)),
      .flags_when_on = find.enumerator("SWP_WRITEOK") | find.enumerator("SWP_BLKDEV"),
      .bd_dev = find.field("block_device", "bd_dev", Kind::kInteger),
      .cluster_bytes = find.size_of(kCluster),
      .cluster_slots = slots_in_a_cluster(find),
      .swap_show = find.function("swap_show")};
  find.require(kGroupSlots % layout.cluster_slots == 0, "the size of a cluster");

  if (find.has(kCluster, "data")) {
    layout.count = find.field(kCluster, "data", Kind::kInteger);
    layout.is_free = Field{find.field(kCluster, "flags", Kind::kInteger).bit_offset, 1};
  } else {
    layout.count = find.field(kCluster, "count", Kind::kInteger);
  }
  if (find.has(kArea, "swap_map")) {
    layout.swap_map = find.pointer_to_elements(kArea, "swap_map", 1);
  }
  if (find.has(kCluster, "table") || !layout.swap_map) {
    layout.table = find.pointer_to_elements(kCluster, "table", sizeof(uint64_t));
  }
  TRY(find.status());
  return layout;
}

const Result<SwapLayout>& running_swap_layout() {
  static const Result<SwapLayout> layout = read_running_layout();
  return layout;
}

}  // namespace spillway::sweep
