#include "policy/eviction/page_tables.h"

#include <cstring>

#include "container/range.h"
#include "sweep/bpf_program.h"
#include "sweep/kernel_types.h"

namespace spillway::policy {
namespace {

// Of an entry at any level.
constexpr uint64_t kEntryPresent = bit(0);
constexpr uint64_t kEntryAccessed = bit(5);
constexpr uint64_t kEntryDirty = bit(6);
constexpr uint64_t kEntryHuge = bit(7);
constexpr uint64_t kEntryNoAccess = bit(8);  // Without kEntryPresent: PROT_NONE, and not in swap.
constexpr uint64_t kEntrySpecial = bit(9);   // The page of zeros, or a device's memory.
constexpr uint64_t kEntryAddress = low_bits(52) & ~low_bits(12);

constexpr unsigned kBitsPerLevel = 9;
constexpr uint64_t kMostPhysicalGiB = 64 * 1024;

constexpr const char* kPhysicalAddresses = "/proc/iomem";
constexpr Duration kRamKeptFor = 10s;

constexpr uint64_t bytes_per_entry(unsigned level) {
  return kPageSize << level * kBitsPerLevel;
}

// Zero unless the directory entry maps a huge page.
uint64_t huge_frame_in(uint64_t entry) {
  const bool is_huge = (entry & (kEntryPresent | kEntryHuge)) == (kEntryPresent | kEntryHuge);
  return is_huge ? round_down(entry & kEntryAddress, kRegionBytes) / kPageSize : 0;
}

// The offsets of the pointers that lead from a thread, through its open /proc/PID/pagemap, to that
// process's top table.
struct WayToRoot {
  uint64_t files, fdt, fd, private_data, pgd;
};

Result<WayToRoot> find_way_to_root() {
  TRY_ASSIGN(const auto types, sweep::read_running_types());
  sweep::TypeFinder find(*types, "address spaces");
  const WayToRoot way{
      find.pointer_offset("task_struct", "files"), find.pointer_offset("files_struct", "fdt"),
      find.pointer_offset("fdtable", "fd"), find.pointer_offset("file", "private_data"),
      find.pointer_offset("mm_struct", "pgd")};
  TRY(find.status());
  return way;
}

const Result<WayToRoot>& way_to_root() {
  static const Result<WayToRoot> way = find_way_to_root();
  return way;
}

Result<uint64_t> find_own_task() {
  TRY_ASSIGN(const sweep::BpfBuffer buffer, sweep::BpfBuffer::create(sizeof(uint64_t)));
  sweep::BpfAssembler code(buffer);
  code.call(BPF_FUNC_get_current_task)
      .point_into_buffer(BPF_REG_1, 0)
      .store(BPF_REG_1, 0, BPF_REG_0)
      .with_constant(BPF_MOV, BPF_REG_0, 0);
  TRY_ASSIGN(const Fd program, code.load_callable());
  TRY(sweep::run_bpf_program(program, "finding this thread in the kernel"));
  return buffer.as<uint64_t>();
}

}  // namespace

Result<PageTables> PageTables::open() {
  TRY_ASSIGN(auto memory, sweep::KernelMemory::open());
  return open(std::move(memory));
}

Result<PageTables> PageTables::open(std::shared_ptr<sweep::KernelMemory> memory) {
  if (!way_to_root()) {
    return way_to_root().error();
  }
  PageTables tables;
  tables.memory_ = std::move(memory);
  TRY_ASSIGN(const std::string iomem, read_file(kPhysicalAddresses));
  tables.ram_ = SystemRam(iomem);
  tables.ram_read_at_ = monotonic_now();
  TRY_ASSIGN(tables.own_task_, find_own_task());
  tables.top_level_ = kUserAddresses.end > bytes_per_entry(4) ? 4 : 3;
  TRY(tables.find_direct_map());
  return tables;
}

// The direct map begins at a random whole GiB, somewhere under the top table's own address.
Status PageTables::find_direct_map() {
  const Pagemap own(::getpid());
  const uint64_t root = root_of(own);
  const auto address = reinterpret_cast<uintptr_t>(&own);
  const uint64_t expected = (own.entry(address) & Pagemap::kFrame) * kPageSize;
  for (uint64_t gib = 0; gib < kMostPhysicalGiB && root != 0 && expected != 0; ++gib) {
    direct_map_ = round_down(root, kGiB) - gib * kGiB;
    if (!is_ram(root - direct_map_)) {
      continue;
    }
    for (uint64_t level = top_level_, table = root; table != 0; --level) {
      const uint64_t index = address / bytes_per_entry(level) % kRegionPages;
      const uint64_t entry = word_at(table + index * sizeof entry);
      const uint64_t offset = round_down(address % bytes_per_entry(level), kPageSize);
      if ((level == 0 || (entry & kEntryHuge) != 0) &&
          (entry & kEntryAddress) + offset == expected) {
        return {};
      }
      table = level == 0 ? 0 : table_under(entry);
    }
  }
  return failure("this kernel's page tables are not where x86-64 has them, or /proc hides frames");
}

uint64_t PageTables::word_at(uint64_t address) {
  const auto copy = memory_->read(address, sizeof(uint64_t));
  return copy ? sweep::Field{}.in(*copy) : 0;
}

PageTables::Table PageTables::table_at(uint64_t address) {
  Table table{};
  if (const auto copy = memory_->read(address, sizeof table)) {
    std::memcpy(table.data(), copy->data(), sizeof table);
  }
  return table;
}

uint64_t PageTables::root_of(const Pagemap& process) {
  if (!process.file()) {
    return 0;
  }
  const WayToRoot& way = *way_to_root();
  // Another thread may replace the table of descriptors by a larger one, and free it. What was read
  // from it is followed only if it is still in use afterwards.
  const uint64_t place_of_table = word_at(own_task_ + way.files) + way.fdt;
  for (uint64_t table = 0; (table = word_at(place_of_table)) != 0;) {
    const auto unless_replaced = [&](uint64_t word) {
      return word_at(place_of_table) == table ? word : 0;
    };
    const uint64_t files = unless_replaced(word_at(table + way.fd));
    const uint64_t file = unless_replaced(word_at(files + sizeof(uint64_t) * process.file().get()));
    if (unless_replaced(table) != 0) {
      return word_at(word_at(file + way.private_data) + way.pgd);
    }
  }
  return 0;
}

// Memory can be added to a running host, so an unknown address has the list read anew.
bool PageTables::is_ram(uint64_t physical_address) {
  if (ram_.has_page(physical_address)) {
    return true;
  }
  if (const Instant now = monotonic_now(); now - ram_read_at_ >= kRamKeptFor) {
    ram_read_at_ = now;
    if (const Result<std::string> iomem = read_file(kPhysicalAddresses)) {
      ram_ = SystemRam(*iomem);
    }
  }
  return ram_.has_page(physical_address);
}

// Zero unless the entry leads to a table.
uint64_t PageTables::table_under(uint64_t entry) {
  const bool is_table = (entry & (kEntryPresent | kEntryHuge)) == kEntryPresent;
  return is_table && is_ram(entry & kEntryAddress) ? direct_map_ + (entry & kEntryAddress) : 0;
}

std::vector<PageTables::Slot> PageTables::list(const Pagemap& process) {
  std::vector<Slot> slots;
  list_under(root_of(process), top_level_, 0, slots);
  return slots;
}

void PageTables::list_under(uint64_t table, unsigned level, uintptr_t start,
                            std::vector<Slot>& slots) {
  // A freed table can hold anything, and so lead to any number of others.
  constexpr size_t kMostSlots = 4096 * kGiB / kRegionBytes;
  if (table == 0 || slots.size() > kMostSlots) {
    return;
  }
  const Table entries = table_at(table);
  const size_t count = level == top_level_ ? entries.size() / 2 : entries.size();  // User space.
  for (size_t index = 0; index < count; ++index) {
    const uintptr_t address = start + index * bytes_per_entry(level);
    if (level > 1) {
      list_under(table_under(entries[index]), level - 1, address, slots);
    } else if ((entries[index] & kEntryPresent) != 0) {
      slots.push_back({address, table + index * sizeof(uint64_t), huge_frame_in(entries[index])});
    }
  }
}

PageTables::Contents PageTables::read(const Slot& slot) {
  Contents found;
  RegionSample& sample = found.sample;
  const uint64_t top = word_at(slot.entry_address);
  const auto all_if = [top](uint64_t flag) -> uint16_t { return (top & flag) != 0 ? 0xffff : 0; };
  if (const uint64_t huge_frame = huge_frame_in(top)) {
    sample.is_huge = true;
    sample.present.fill(all_if(kEntryPresent));
    sample.dirty.fill(all_if(kEntryDirty));
    sample.accessed.fill(all_if(kEntryAccessed));
    found.first_frame = huge_frame;
  } else if (const uint64_t table = table_under(top)) {
    const Table entries = table_at(table);
    for (size_t page = kRegionPages; page-- > 0;) {
      const uint64_t entry = entries[page];
      const bool is_present = (entry & (kEntryPresent | kEntrySpecial)) == kEntryPresent;
      const auto push = [page](RegionPages& pages, bool is_set) {
        pages[page / kChunkPages] = pages[page / kChunkPages] << 1 | (is_set ? 1 : 0);
      };
      push(sample.present, is_present);
      push(sample.dirty, is_present && (entry & kEntryDirty) != 0);
      push(sample.accessed, is_present && (entry & kEntryAccessed) != 0);
      push(sample.swapped, entry != 0 && (entry & (kEntryPresent | kEntryNoAccess)) == 0);
      found.first_frame = is_present ? (entry & kEntryAddress) / kPageSize : found.first_frame;
    }
  }
  return found;
}

}  // namespace spillway::policy
