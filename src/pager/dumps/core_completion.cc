#include "pager/dumps/core_completion.h"

#include <spdlog/spdlog.h>

namespace spillway::pager {
namespace {

using Page = std::array<std::byte, kPageSize>;

// The kernel leaves a hole for a page that is out, for one that it has no memory to map, and for
// one that arrives after the dump has passed it. It abandons the dump altogether if the container
// has no room for its page cache.
class Completion {
 public:
  Completion(CoreFile& core, pid_t thread, const MemoryView& view)
      : core_(core), thread_(thread), view_(view) {}

  // No shared page may leave meanwhile.
  Status put_resident(std::span<const SharedMapping> shared);
  Status put_evicted(PageMap& map, BackingStore::Reader& reader);
  // Why the core is not whole, if it is not.
  std::optional<std::string> flaw() const { return flaw_; }

 private:
  Status put_unwritten(Range range);
  Status put_mapped(Range range);
  Status put_from_file(const SharedMapping& mapping, Range range);
  Status put_evicted(const Region& region, uintptr_t base, Range range,
                     BackingStore::Reader& reader);
  // `read` is called for each page that is all zeros in the core.
  Status fill_holes(Range range, const std::function<bool(uintptr_t, Page&)>& read);
  bool peek(uintptr_t address, Page& into) const;
  Status write(uintptr_t address, std::span<const std::byte> data);

  CoreFile& core_;
  const pid_t thread_;
  const MemoryView& view_;
  uint64_t room_ = 0;
  std::optional<std::string> flaw_;
};

Status Completion::put_resident(std::span<const SharedMapping> shared) {
  TRY_ASSIGN(const std::vector<Range> blank, core_.extend(thread_));
  room_ = core_.room_under_limit_of(thread_);
  if (core_.is_cut_short()) {
    flaw_ = "the process's limits have cut it short";
  }
  for (const Range range : blank) {
    TRY(put_unwritten(range));
  }
  for (const Range range : core_.ranges()) {
    TRY(put_mapped(range));
    for (const SharedMapping& mapping : shared) {
      TRY(put_from_file(mapping, range & mapping.addresses));
    }
  }
  return view_.mapping_from(0) ? Status() : failure("the process has gone meanwhile");
}

// A file's page need not be mapped. One that cannot be read, as beyond the file's end, is zeros in
// any core.
Status Completion::put_unwritten(Range range) {
  const auto mapping = view_.mapping_from(range.start);
  return !mapping || mapping->anonymous
             ? Status()
             : fill_holes(range & mapping->range, [this](uintptr_t address, Page& page) {
                 if (!peek(address, page)) {
                   page = {};
                 }
                 return true;
               });
}

Status Completion::put_mapped(Range range) {
  std::vector<Range> runs;
  const auto note = [&](Range run, Residence residence) {
    if (residence != Residence::kZeroPage) {
      runs.push_back(run);
    }
  };
  // The kernel's own page of system calls lies above what can be scanned.
  if (!view_.scan(range & kUserAddresses, note)) {
    return failure("the memory from {:#x} on cannot be looked at", range.start);
  }
  for (const Range run : runs) {
    TRY(fill_holes(run, std::bind_front(&Completion::peek, this)));
  }
  return {};
}

// Reading them through the process would need page tables, for which the container may have no
// room.
Status Completion::put_from_file(const SharedMapping& mapping, Range range) {
  const SharedObject::Detector detector = range.empty() ? nullptr : mapping.object->detector();
  if (!detector) {
    return {};
  }
  TRY_ASSIGN(const Fd file, detector->open());
  const auto offset_of = [&](uintptr_t address) {
    return static_cast<off_t>(mapping.position_of(address) - SharedObject::kOrigin);
  };
  const auto read = [&](uintptr_t address, Page& page) {
    page = {};
    return read_at(file, page.data(), page.size(), offset_of(address)) >= 0;
  };
  for (off_t data = offset_of(range.start), hole = 0;
       (data = ::lseek(file.get(), data, SEEK_DATA)) >= 0 && data < offset_of(range.end) &&
       (hole = ::lseek(file.get(), data, SEEK_HOLE)) >= 0;
       data = hole) {
    const Range positions{SharedObject::kOrigin + data,
                          SharedObject::kOrigin + round_up(hole, kPageSize)};
    TRY(fill_holes(mapping.addresses_of(positions) & range, read));
  }
  return {};
}

Status Completion::put_evicted(PageMap& map, BackingStore::Reader& reader) {
  for (const Range range : core_.ranges()) {
    for (uintptr_t base = region_of(range.start); base < range.end; base += kRegionBytes) {
      if (const Region* region = map.find(base); region != nullptr && (room_ > 0 || !flaw_)) {
        TRY(put_evicted(*region, base, range, reader));
      }
    }
  }
  return {};
}

Status Completion::put_evicted(const Region& region, uintptr_t base, Range range,
                               BackingStore::Reader& reader) {
  std::vector<std::byte> data(kMaxBatchPages * kPageSize);
  const PageSet cold = region.out() & PageSet::within(base, range);
  for (size_t page = cold.next(0); page < kRegionPages; page = cold.next(page)) {
    const uintptr_t address = base + page * kPageSize;
    std::vector<Slot> slots;
    while (page < kRegionPages && cold.has(page) && slots.size() < kMaxBatchPages) {
      slots.push_back(region.slot(page++));
    }
    if (reader.read(slots, data.data(), Urgency::kReadAhead) != 0) {
      return failure("pages from {:#x} on are lost", address);
    }
    TRY(write(address, std::span(data).first(slots.size() * kPageSize)));
  }
  return {};
}

Status Completion::fill_holes(Range range, const std::function<bool(uintptr_t, Page&)>& read) {
  Page page;
  for (uintptr_t address = range.start; address < range.end; address += kPageSize) {
    TRY(core_.read(address, page));
    if (!is_all_zeros(page.data())) {
      continue;
    }
    if (!read(address, page)) {
      flaw_ = fmt::format("the page at {:#x} cannot be read", address);
    } else if (!is_all_zeros(page.data())) {
      TRY(write(address, page));
    }
  }
  return {};
}

bool Completion::peek(uintptr_t address, Page& into) const {
  return static_cast<bool>(view_.peek(std::array{Range::of_pages(address, 1)}, into.data()));
}

Status Completion::write(uintptr_t address, std::span<const std::byte> data) {
  if (data.size() > room_) {
    room_ = 0;
    flaw_ = "the rest would not fit the process's RLIMIT_CORE";
    return {};
  }
  room_ -= data.size();
  return core_.write(address, data);
}

uint64_t evicted_bytes(PageMap& map) {
  uint64_t pages = 0;
  map.for_each(kUserAddresses,
               [&](uintptr_t, const Region& region) { pages += region.out().size(); });
  return pages * kPageSize;
}

}  // namespace

void complete_core(const HeldDump& dump, PagedSpace& space, SharedObjects& shared,
                   BackingStore& backing, CoresInMemory& in_memory) {
  // Other processes may be using the shared memory. What is resident of it must stay only until it
  // has been read, and not for as long as it takes to fetch the rest.
  ++shared.dumps_under_way;
  std::shared_ptr<void> shared_pages_stay(nullptr, [&](void*) { --shared.dumps_under_way; });
  std::unique_lock lock(space.layout_lock());
  space.reader().settle_layout();
  PageMap map = space.map().copy(kUserAddresses, 0);
  lock.unlock();
  const Result<MemoryView> view = MemoryView::open(dump.thread);
  const auto mappings = view ? shared.mappings_in(*view) : std::vector<SharedMapping>();
  Status mapped;
  for (const SharedMapping& mapping : mappings) {
    mapped = mapped ? mapping.object->forget_removed() : mapped;
    mapping.copy_into(map);
  }

  auto core = view ? CoreFile::find(dump, space.process().name_page(), space.process().name())
                   : view.error();
  if (!core) {
    if (const uint64_t evicted = evicted_bytes(map); evicted > 0 || !view) {
      spdlog::error("the core dump of process {} has zeros for the {} that were paged out: {}",
                    dump.process, format_size(evicted), core.error().message);
    }
    return;
  }
  Completion completion(*core, dump.thread, *view);
  const Status completed = in_memory.account_for(*core, [&]() -> Status {
    BackingStore::Reader reader(backing);
    TRY(core->set_valid(false));  // Should we be killed, it must not pass for whole.
    TRY(mapped);
    TRY(completion.put_resident(mappings));
    shared_pages_stay.reset();
    TRY(completion.put_evicted(map, reader));
    TRY(completion.flaw() ? Status() : core->withdraw_warning());
    return core->set_valid(true);
  });
  if (!completed) {
    spdlog::error("the core dump of process {} is incomplete, and has been marked as invalid: {}",
                  dump.process, completed.error().message);
  } else if (const auto flaw = completion.flaw()) {
    spdlog::warn("the core dump of process {} is incomplete, and says so: {}", dump.process, *flaw);
  }
}

}  // namespace spillway::pager
