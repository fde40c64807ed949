#include "pager/process/memory/memory_view.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <array>
#include <fstream>

#include "base/text.h"
#include "container/procfs.h"
#include "os/descriptors.h"
#include "os/file.h"

namespace spillway {
namespace {

// PROCMAP_QUERY (Linux 6.11) and PAGEMAP_SCAN (6.7), which Debian 12's headers predate.
struct MapQuery {
  static constexpr uint64_t kShared = 0x08;
  static constexpr uint64_t kCoveringOrNext = 0x10;

  uint64_t size = sizeof(MapQuery);
  uint64_t flags = kCoveringOrNext;
  uint64_t address = 0;
  Range found;
  uint64_t found_flags = 0;  // The low three bits are the PROT_ bits.
  uint64_t page_size = 0;
  uint64_t file_offset = 0;
  uint64_t inode = 0;
  uint32_t device_major = 0;
  uint32_t device_minor = 0;
  uint32_t name_size = 0;
  uint32_t build_id_size = 0;
  char* name = nullptr;
  char* build_id = nullptr;
};
constexpr uint32_t kMapQueryIoctl = _IOWR('f', 17, MapQuery);

struct PageRun {
  static constexpr uint64_t kUnprotected = 1 << 1;
  static constexpr uint64_t kPresent = 1 << 3;
  static constexpr uint64_t kSwapped = 1 << 4;  // Also what a page is while it migrates.
  static constexpr uint64_t kZero = 1 << 5;
  static constexpr uint64_t kHuge = 1 << 6;

  Range range;
  uint64_t kind;
};

struct PageScan {
  uint64_t size = sizeof(PageScan);
  uint64_t flags = 0;
  Range range;
  uint64_t stopped_at = 0;
  PageRun* runs = nullptr;
  uint64_t max_runs = 0;
  uint64_t max_pages = 0;
  uint64_t inverted = 0;
  uint64_t required = 0;
  uint64_t any_of = PageRun::kPresent | PageRun::kSwapped;
  uint64_t reported = PageRun::kZero | PageRun::kHuge | PageRun::kPresent | PageRun::kUnprotected;
};
constexpr uint32_t kPageScanIoctl = _IOWR('f', 16, PageScan);

constexpr uint64_t kEntryPresent = uint64_t{1} << 63;
constexpr uint64_t kEntrySwapped = uint64_t{1} << 62;
constexpr uint64_t kEntryProtected = uint64_t{1} << 57;
constexpr uint64_t kEntryExclusive = uint64_t{1} << 56;

Residence residence(const PageRun& run) {
  if ((run.kind & PageRun::kZero) != 0) {
    return Residence::kZeroPage;
  }
  return (run.kind & PageRun::kHuge) != 0 ? Residence::kHugePages : Residence::kSmallPages;
}

bool scan_pages(const Fd& pagemap, PageScan scan, const auto& found) {
  std::array<PageRun, 256> runs;
  scan.runs = runs.data();
  scan.max_runs = runs.size();
  while (!scan.range.empty()) {
    const long count =
        despite_shortage([&] { return ::ioctl(pagemap.get(), kPageScanIoctl, &scan); });
    if (count < 0 || scan.stopped_at <= scan.range.start) {
      return false;
    }
    for (const PageRun& run : std::span(runs).first(count)) {
      found(run);
    }
    scan.range.start = scan.stopped_at;
  }
  return true;
}

bool is_on_anonymous_shared_device(const MapQuery& query) {
  return (query.found_flags & MapQuery::kShared) != 0 &&
         makedev(query.device_major, query.device_minor) == anonymous_shared_device();
}

}  // namespace

dev_t anonymous_shared_device() {
  static const dev_t device = [] {
    const Fd file(static_cast<int>(
        despite_shortage([] { return ::memfd_create("spillway-probe", MFD_CLOEXEC); })));
    struct stat status {};
    return ::fstat(file.get(), &status) == 0 ? status.st_dev : 0;
  }();
  return device;
}

Status MemoryView::check_support() {
  TRY_ASSIGN(const MemoryView view, open(::getpid()));
  if (!view.mapping_from(0) || !view.scan(Range::of_pages(0, 1), [](Range, Residence) {})) {
    return failure(
        "this kernel lacks PROCMAP_QUERY or PAGEMAP_SCAN, of Linux 6.11; boot Linux 6.18 or later");
  }
  return {};
}

Result<MemoryView> MemoryView::open(pid_t thread) {
  TRY_ASSIGN(Fd maps, open_file(proc_path(thread, "maps"), O_RDONLY));
  TRY_ASSIGN(Fd pagemap, open_file(proc_path(thread, "pagemap"), O_RDONLY));
  TRY_ASSIGN(Fd memory, open_file(proc_path(thread, "mem"), O_RDONLY));
  return MemoryView(std::move(maps), std::move(pagemap), std::move(memory));
}

std::optional<Mapping> MemoryView::mapping_from(uintptr_t address) const {
  return find_mapping(address, 0);
}

std::optional<Mapping> MemoryView::shared_mapping_from(uintptr_t address) const {
  return find_mapping(address, MapQuery::kShared);
}

std::optional<Mapping> MemoryView::find_mapping(uintptr_t address, uint64_t required_flags) const {
  std::array<char, PATH_MAX> name;
  name[0] = '\0';
  MapQuery query{.flags = MapQuery::kCoveringOrNext | required_flags,
                 .address = address,
                 .name_size = name.size(),
                 .name = name.data()};
  // Only ENOENT and ESRCH say that there is none.
  while (::ioctl(maps_.get(), kMapQueryIoctl, &query) < 0) {
    if ((errno == ENAMETOOLONG || errno == E2BIG) && query.name != nullptr) {
      query.name = nullptr;
      query.name_size = 0;
    } else if (errno != ENOMEM) {
      return std::nullopt;
    }
  }
  const std::string_view text(name.data());
  const bool kernels = text.starts_with("[v") || text == "[uprobes]";
  // A private mapping of /dev/zero does not count. It can be registered, and its pages moved out,
  // but the kernel refuses to put a page in: each lies beyond the end of that file.
  const bool fileless = query.inode == 0 && !kernels;
  const bool anonymous_shared =
      (text == kAnonymousSharedName || text.starts_with("[anon_shmem:")) &&
      is_on_anonymous_shared_device(query);
  return Mapping{
      .range = query.found,
      .protection = static_cast<int>(query.found_flags) & (PROT_READ | PROT_WRITE | PROT_EXEC),
      .anonymous = fileless && (query.found_flags & MapQuery::kShared) == 0,
      .heap = text == "[heap]",
      .vdso = text == "[vdso]",
      .ring = text == kRingName,
      .shared_inode = anonymous_shared ? query.inode : 0,
      .offset = query.file_offset};
}

std::vector<Mapping> MemoryView::anonymous_shared_mappings() const {
  std::vector<Mapping> mappings;
  // One question for each, since another thread may split or merge it between two.
  for (auto mapping = shared_mapping_from(0); mapping;
       mapping = shared_mapping_from(mapping->range.end)) {
    if (mapping->shared_inode != 0) {
      mappings.push_back(*mapping);
    }
  }
  return mappings;
}

bool MemoryView::scan(Range range, const std::function<void(Range, Residence)>& found) const {
  return scan_pages(pagemap_, {.range = range}, [&](const PageRun& run) {
    if ((run.kind & (PageRun::kPresent | PageRun::kUnprotected)) != 0) {  // Else it is a marker.
      found(run.range, residence(run));
    }
  });
}

bool MemoryView::scan_unmarked(Range range,
                               const std::function<void(Range, Residence)>& found) const {
  return scan_pages(pagemap_, {.range = range},
                    [&](const PageRun& run) { found(run.range, residence(run)); });
}

bool MemoryView::find_markers(Range range, const std::function<void(Range)>& found) const {
  const PageScan markers{.range = range,
                         .inverted = PageRun::kUnprotected,
                         .required = PageRun::kUnprotected | PageRun::kSwapped};
  return scan_pages(pagemap_, markers, [&](const PageRun& run) { found(run.range); });
}

void MemoryView::find_shared(Range range, const std::function<void(uintptr_t)>& found) const {
  visit_entries(range, [&](uintptr_t page, uint64_t entry) {
    if ((entry & (kEntryPresent | kEntryExclusive)) == kEntryPresent) {
      found(page);
    }
  });
}

void MemoryView::find_protected(Range range, const std::function<void(uintptr_t)>& found) const {
  visit_entries(range, [&](uintptr_t page, uint64_t entry) {
    if ((entry & kEntryProtected) != 0) {
      found(page);
    }
  });
}

bool MemoryView::find_occupied(Range range,
                               const std::function<void(uintptr_t, bool)>& found) const {
  return visit_entries(range, [&](uintptr_t page, uint64_t entry) {
    if ((entry & (kEntryPresent | kEntrySwapped)) != 0) {
      found(page, (entry & kEntryPresent) != 0);
    }
  });
}

bool MemoryView::visit_entries(Range range,
                               const std::function<void(uintptr_t, uint64_t)>& visit) const {
  std::vector<uint64_t> entries(range.pages());
  const auto bytes = static_cast<ssize_t>(entries.size() * sizeof(uint64_t));
  const auto offset = static_cast<off_t>(range.start / kPageSize * sizeof(uint64_t));
  if (read_at(pagemap_, entries.data(), bytes, offset) != bytes) {
    return false;
  }
  for (size_t i = 0; i < entries.size(); ++i) {
    visit(range.start + i * kPageSize, entries[i]);
  }
  return true;
}

Status MemoryView::peek(std::span<const Range> ranges, std::byte* into) const {
  for (const Range range : ranges) {
    if (read_at(memory_, into, range.bytes(), static_cast<off_t>(range.start)) !=
        static_cast<ssize_t>(range.bytes())) {
      return failure("cannot read {:#x}-{:#x}", range.start, range.end);
    }
    into += range.bytes();
  }
  return {};
}

std::vector<Range> ranges_not_inherited(pid_t thread) {
  // A line at a time: the whole can be many MiB.
  std::ifstream smaps;
  despite_shortage([&] {
    smaps.open(proc_path(thread, "smaps"));
    return smaps.is_open() ? 0 : -1;
  });
  std::vector<Range> ranges;
  Range current;
  for (std::string text; std::getline(smaps, text);) {
    const std::string_view line = text;
    if (line.starts_with("VmFlags:")) {
      if (line.find(" wf") != line.npos || line.find(" dc") != line.npos) {
        ranges.push_back(current);
      }
    } else if (line.find('-') < line.find(' ')) {
      current = {to_number(line, 16), to_number(line.substr(line.find('-') + 1), 16)};
    }
  }
  return ranges;
}

}  // namespace spillway
