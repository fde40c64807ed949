// The reader of page tables stays within ordinary memory.

#include "policy/eviction/page_tables.h"

#include <gmock/gmock.h>

#include "policy/eviction/system_ram.h"

namespace spillway::policy {
namespace {

TEST(SystemRamTest, HasOnlyWholePagesOfOrdinaryMemory) {
  const SystemRam ram(
      "00001000-0009fbff : System RAM\n"
      "000a0000-000bffff : PCI Bus 0000:00\n"
      "fec00000-fec003ff : IOAPIC 0\n"
      "100000000-1ffffffff : virtio0\n"
      "  100000000-107ffffff : System RAM (virtio_mem)\n");
  for (const uint64_t address : {0x1000UL, 0x9e000UL, 0x100000000UL, 0x107fff000UL}) {
    EXPECT_TRUE(ram.has_page(address)) << address;
  }
  for (const uint64_t address : {0UL, 0x9f000UL, 0xa0000UL, 0xfec00000UL, 0x108000000UL}) {
    EXPECT_FALSE(ram.has_page(address)) << address;
  }
}

// The real one, until it is given an entry to show in place of a freed table's.
struct FreedTableMemory final : sweep::KernelMemory {
  Result<std::span<const std::byte>> read(uint64_t address, size_t bytes) override {
    if (!entry) {
      return real->read(address, bytes);
    }
    ++reads;
    TRY(bytes == sizeof *entry ? Status() : failure("not mapped"));
    return std::as_bytes(std::span(&*entry, 1));
  }

  std::shared_ptr<KernelMemory> real;
  std::optional<uint64_t> entry;
  int reads = 0;
};

TEST(PageTablesTest, FollowsNoEntryOutOfOrdinaryMemory) {
  const auto memory = std::make_shared<FreedTableMemory>();
  memory->real = sweep::KernelMemory::open().value_or({});
  if (!memory->real) {
    GTEST_SKIP() << "needs root and BPF";
  }
  Result<PageTables> tables = PageTables::open(memory);
  ASSERT_TRUE(tables) << tables.error().message;
  const std::vector<PageTables::Slot> slots = tables->list(Pagemap(::getpid()));
  ASSERT_FALSE(slots.empty());
  constexpr uint64_t kInterruptController = 0xfee00000;
  for (const uint64_t address : {kInterruptController, uint64_t{1} << 50}) {
    memory->entry = address | 1;
    memory->reads = 0;
    tables->read(slots.front());
    EXPECT_EQ(memory->reads, 1);
  }
}

}  // namespace
}  // namespace spillway::policy
