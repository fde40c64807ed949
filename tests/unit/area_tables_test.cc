#include "sweep/area_tables.h"

#include <bpf/btf.h>
#include <gmock/gmock.h>
#include <sys/sysmacros.h>

#include <array>

namespace spillway::sweep {
namespace {

// A pretended kernel in this process's memory. It keeps the fields of all versions up to date, and
// its BTF shows those of one.
enum class Version : uint8_t { k6_1, k6_12, k6_18, k7 };

struct FakeCluster {
  uint32_t data : 24 = 77;
  uint32_t flags : 8 = 1;
  uint32_t count = 0;
  uint64_t* table = nullptr;
};

struct FakeArea {
  uint64_t flags;
  const uint64_t* bdev;
  const void* swap_file;
  uint64_t max;
  uint64_t inuse_pages;
  FakeCluster* cluster_info;
  uint8_t* swap_map;
};

constexpr uint64_t kWriteOk = 2;
constexpr uint64_t kIsBlockDevice = 64;

// `changed` names a member that is given another type.
Result<SwapLayout> layout_of(Version version, std::string_view changed = "") {
  const std::unique_ptr<btf, void (*)(btf*)> owner(::btf__new_empty(), ::btf__free);
  btf* const types = owner.get();
  const int word = ::btf__add_int(types, "long", 8, 0);
  const int half = ::btf__add_int(types, "int", 4, 0);
  const int to_words = ::btf__add_ptr(types, word);
  const int to_halves = ::btf__add_ptr(types, half);
  const int to_bytes = ::btf__add_ptr(types, ::btf__add_int(types, "char", 1, 0));
  const auto add = [&](const char* name, int type, size_t offset, uint32_t bits = 0) {
    ::btf__add_field(types, name, name == changed ? to_halves : type, offset * 8, bits);
  };
  ::btf__add_enum(types, nullptr, 4);
  ::btf__add_enum_value(types, "SWP_WRITEOK", kWriteOk);
  ::btf__add_enum_value(types, "SWP_BLKDEV", kIsBlockDevice);
  ::btf__add_struct(types, "block_device", 8);
  add("bd_dev", half, 0);

  const int cluster = ::btf__add_struct(types, "swap_cluster_info", sizeof(FakeCluster));
  if (version == Version::k6_1) {
    add("data", half, 0, 24);
    add("flags", half, 3, 8);
  } else {
    add("count", half, offsetof(FakeCluster, count));
  }
  if (version >= Version::k6_18) {
    add("table", to_words, offsetof(FakeCluster, table));
  }
  const int to_clusters = ::btf__add_ptr(types, cluster);

  ::btf__add_struct(types, "swap_info_struct", sizeof(FakeArea));
  add("flags", word, offsetof(FakeArea, flags));
  add("bdev", to_words, offsetof(FakeArea, bdev));
  add("swap_file", to_words, offsetof(FakeArea, swap_file));
  add("max", word, offsetof(FakeArea, max));
  add("inuse_pages", word, offsetof(FakeArea, inuse_pages));
  add("cluster_info", to_clusters, offsetof(FakeArea, cluster_info));
  if (version != Version::k7) {
    add("swap_map", to_bytes, offsetof(FakeArea, swap_map));
  }
  return parse_swap_layout(*types);
}

struct FakeKernel final : KernelMemory {
  static constexpr uint64_t kClusterSlots = 256;  // As without CONFIG_THP_SWAP.
  static constexpr uint64_t kSlots = 1000;
  static constexpr uint64_t kPaddedSlots = 1024;

  FakeKernel() {
    reserve(0);
    for (uint64_t slot = kSlots; slot < kPaddedSlots; ++slot) {
      reserve(slot);
    }
  }

  void reserve(uint64_t slot) {
    FakeCluster& cluster = clusters[slot / kClusterSlots];
    cluster.data = ++cluster.count;
    cluster.flags = 0;
    cluster.table = &tables[slot / kClusterSlots * kClusterSlots];
    map[slot] = 1;
    tables[slot] = uint64_t{1} << 60;
  }
  void use(uint64_t slot) {
    reserve(slot);
    ++area.inuse_pages;
  }

  Result<std::span<const std::byte>> read(uint64_t address, size_t bytes) override {
    const auto* first = reinterpret_cast<const std::byte*>(address);
    TRY(first == nullptr ? failure("not mapped") : before_read(first));
    return std::span(first, bytes);
  }

  uint64_t device = 259 << 20 | 300;
  std::array<FakeCluster, kPaddedSlots / kClusterSlots> clusters;
  std::array<uint8_t, kPaddedSlots> map{};
  std::array<uint64_t, kPaddedSlots> tables{};
  FakeArea area{kWriteOk | kIsBlockDevice, &device, this, kSlots, 0, clusters.data(), map.data()};
  std::function<Status(const void*)> before_read = [](const void*) { return Status(); };
};

class AreaTablesTest : public testing::TestWithParam<Version> {
 protected:
  Result<std::unique_ptr<SlotReader>> find(dev_t device = makedev(259, 300)) {
    const std::array<uint64_t, 2> addresses{0, reinterpret_cast<uint64_t>(&kernel->area)};
    return AreaTables::find(*layout_of(GetParam()), kernel, addresses, device);
  }
  void when_entries_are_read(const std::function<void()>& action, const Status& outcome = {}) {
    kernel->before_read = [=, this](const void* address) {
      if (address != kernel->map.data() && address != kernel->tables.data()) {
        return Status();
      }
      action();
      return outcome;
    };
  }

  std::shared_ptr<FakeKernel> kernel = std::make_shared<FakeKernel>();
};

TEST_P(AreaTablesTest, TellsTheFreeSlots) {
  kernel->use(7);
  kernel->use(999);
  kernel->area.inuse_pages |= uint64_t{1} << 62;
  const auto reader = *find();
  EXPECT_EQ(*reader->slots_in_use(), 2);
  EXPECT_EQ(*reader->free_slots(0), SlotSet().set().reset(0).reset(7));
  EXPECT_EQ(*reader->free_slots(1), ~SlotSet() >> (1024 - 999));
}

TEST_P(AreaTablesTest, FindsOnlyAnAreaThatIsOnTheDeviceItself) {
  EXPECT_FALSE(find(makedev(259, 301)));
  kernel->area.flags = kWriteOk;  // A file on the device.
  EXPECT_FALSE(find());
  kernel->area.flags = kIsBlockDevice;  // swapon has not finished.
  EXPECT_FALSE(find());
}

TEST_P(AreaTablesTest, AnAreaThatIsTurnedOffDuringAReadingHasNoFreeSlots) {
  const auto reader = *find();
  when_entries_are_read([this] { kernel->area.swap_file = nullptr; });
  EXPECT_FALSE(reader->free_slots(0));
  EXPECT_FALSE(reader->slots_in_use());
}

TEST_P(AreaTablesTest, NoAddressInTheClustersOfAnAreaThatIsOffIsFollowed) {
  const auto reader = *find();
  kernel->before_read = [this](const void* address) {
    EXPECT_NE(address, kernel->tables.data());
    if (address == kernel->clusters.data()) {
      kernel->area.swap_file = nullptr;
    }
    return Status();
  };
  EXPECT_FALSE(reader->free_slots(0));
}

TEST_P(AreaTablesTest, AFailedCopyIsAnError) {
  const auto reader = *find();
  when_entries_are_read([] {}, failure("planted"));
  EXPECT_FALSE(reader->free_slots(0));
}

TEST_P(AreaTablesTest, RefusesAKernelWhereASlotInUseHasAnEntryOfZero) {
  kernel->use(7);
  kernel->tables[7] = kernel->map[7] = 0;
  const auto reader = *find();
  EXPECT_FALSE(reader->free_slots(0));
  EXPECT_FALSE(reader->free_slots(1));
  kernel->tables[7] = kernel->map[7] = 1;  // It was only half way through taking the slot.
  EXPECT_TRUE(reader->free_slots(1));
}

TEST_P(AreaTablesTest, ASlotThatIsTakenDuringAReadingHidesNoDisagreement) {
  kernel->use(7);
  kernel->tables[7] = kernel->map[7] = 0;
  const auto reader = *find();
  when_entries_are_read([this] { kernel->use(8); });
  EXPECT_FALSE(reader->free_slots(0));
}

TEST_P(AreaTablesTest, RefusesAKernelWhoseClustersKnowNothingOfTheSlotsInUse) {
  const auto found_while_empty = *find();
  kernel->area.inuse_pages = 1;
  EXPECT_FALSE(found_while_empty->free_slots(0));
  EXPECT_FALSE(find());
}

INSTANTIATE_TEST_SUITE_P(Kernels, AreaTablesTest,
                         testing::Values(Version::k6_1, Version::k6_12, Version::k7));

class MapAndTablesTest : public AreaTablesTest {};

TEST_P(MapAndTablesTest, EitherKeepsASlot) {
  kernel->use(7);
  kernel->use(8);
  kernel->tables[7] = kernel->map[8] = 0;
  EXPECT_EQ(*(*find())->free_slots(0), SlotSet().set().reset(0).reset(7).reset(8));
}

INSTANTIATE_TEST_SUITE_P(Kernels, MapAndTablesTest, testing::Values(Version::k6_18));

TEST(SwapLayoutTest, NamesAMemberWhoseTypeHasChanged) {
  for (const char* member : {"table", "count", "cluster_info", "inuse_pages"}) {
    EXPECT_THAT(layout_of(Version::k7, member).error().message, testing::HasSubstr(member));
  }
}

}  // namespace
}  // namespace spillway::sweep
