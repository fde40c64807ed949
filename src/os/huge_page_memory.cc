#include "os/huge_page_memory.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <latch>

#include "base/drop_pages.h"
#include "os/file.h"

namespace spillway {
namespace {

constexpr uint64_t kArenaSize = 1 * kGiB;
// Each takes a mapping, and so may the gap after it. Linux allows 65,530 by default.
constexpr size_t kMaxMappedFiles = 32000;

void* map_anonymous(void* at, uint64_t size) {
  return ::mmap(at, size, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at != nullptr ? MAP_FIXED : 0), -1,
                0);
}

void advise_for_slabs(void* start, uint64_t size, uint64_t slab_size) {
  // A huge page that two slabs shared could not be returned with either.
  ::madvise(start, size, slab_size % kHugePageSize == 0 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  ::madvise(start, size, MADV_DONTDUMP);
  ::madvise(start, size, MADV_DONTFORK);
}

// By faults, which lock only their own mapping. MADV_POPULATE_WRITE locks the whole map, and each
// new slab would wait for that on the event loop. No write that runs meanwhile is lost.
__attribute__((no_sanitize("thread"))) void touch(MutableBytes pages) {
  for (size_t at = 0; at < pages.size(); at += kPageSize) {
    __atomic_fetch_or(reinterpret_cast<volatile uint8_t*>(&pages[at]), 0, __ATOMIC_RELAXED);
  }
}

}  // namespace

bool may_have_huge_pages() {
  const Result<std::string> setting = read_file("/sys/kernel/mm/transparent_hugepage/enabled");
  return setting && setting->find("[never]") == std::string::npos &&
         ::prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) != 1;
}

class HugePageMemory::Slab final : public MemorySlab {
 public:
  Slab(HugePageMemory& memory, Worker& worker, MutableBytes space, FileNumber file)
      : memory_(memory), worker_(worker), space_(space), file_(file) {
    memory_.untouched_ += space_.size();
    memory_.populate(worker_, space_, alive_);
  }
  ~Slab() override {
    alive_.reset();
    if (!is_named_) {
      worker_.add_task(std::bind_front(&HugePageMemory::give_back, &memory_, space_, file_));
    }
  }

  MutableBytes bytes() override { return space_; }
  FileNumber file() const { return file_; }
  void set_named(bool named) { is_named_ = named; }

 private:
  HugePageMemory& memory_;
  Worker& worker_;
  MutableBytes space_;
  FileNumber file_;
  bool is_named_ = false;  // By a record.
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
};

class HugePageMemory::Record final : public MemoryRecord {
 public:
  Record(MemoryFolder& folder, MemoryFolder::Slot slot, Slab* slab) : folder_(folder), slot_(slot) {
    name(slab);
  }

  void write(Bytes contents, MemorySlab* slab) override {
    name(static_cast<Slab*>(slab));
    folder_.write(slot_, slab_ != nullptr ? slab_->file() : FileNumber::kNone, contents);
  }

  void erase() override {
    name(nullptr);
    folder_.give_back(slot_);
  }

 private:
  void name(Slab* slab) {
    if (slab_ != nullptr) {
      slab_->set_named(false);
    }
    slab_ = slab;
    if (slab_ != nullptr) {
      slab_->set_named(true);
    }
  }

  MemoryFolder& folder_;
  MemoryFolder::Slot slot_;
  Slab* slab_ = nullptr;
};

void HugePageMemory::Unmap::operator()(std::byte* start) const {
  ::munmap(start, size);
}

HugePageMemory::HugePageMemory(EventLoop& loop, size_t workers,
                               std::unique_ptr<MemoryFolder> folder)
    : loop_(loop), folder_(std::move(folder)), workers_(workers) {
  std::ranges::generate(workers_, [] { return std::make_unique<Worker>("slab-memory"); });
}

HugePageMemory::~HugePageMemory() {
  std::latch busy_workers(std::ssize(workers_));
  for (const auto& worker : workers_) {
    worker->add_task([&] { busy_workers.count_down(); });
  }
  busy_workers.wait();
  workers_.clear();
}

Result<std::unique_ptr<MemorySlab>> HugePageMemory::allocate(uint64_t size) {
  FileNumber number = FileNumber::kNone;
  Fd file;
  if (folder_) {
    number = folder_->next_file_number();
    TRY_ASSIGN(file, folder_->create_slab(number, size));
  }
  Result<std::unique_ptr<Slab>> slab = place(size, number, file);
  if (slab) {
    return std::unique_ptr<MemorySlab>(*std::move(slab));
  }
  if (folder_) {
    folder_->remove_slab(number);
  }
  return slab.error();
}

Result<std::unique_ptr<MemoryRecord>> HugePageMemory::allocate_record() {
  CHECK(is_lasting());
  TRY_ASSIGN(const MemoryFolder::Slot slot, folder_->take_slot());
  return std::make_unique<Record>(*folder_, slot, nullptr);
}

Result<std::vector<KeptRecord>> HugePageMemory::take_kept() {
  std::vector<KeptRecord> kept;
  if (!folder_) {
    return kept;
  }
  TRY_ASSIGN(std::vector<MemoryFolder::Entry> entries, folder_->load());
  for (auto& [slot, number, contents] : entries) {
    std::unique_ptr<Slab> slab;
    if (number != FileNumber::kNone) {
      TRY_ASSIGN(const Fd file, folder_->open_slab(number));
      TRY_ASSIGN(slab, place(::lseek(file.get(), 0, SEEK_END), number, file));
    }
    auto record = std::make_unique<Record>(*folder_, slot, slab.get());
    kept.push_back({std::move(contents), std::move(slab), std::move(record)});
  }
  return kept;
}

void HugePageMemory::after_returns(std::function<void()> done) {
  const auto busy_workers = std::make_shared<std::atomic<size_t>>(workers_.size());
  for (const auto& worker : workers_) {
    worker->add_task([this, busy_workers, done]() mutable {
      if (--*busy_workers == 0) {
        ::malloc_trim(0);  // Handing pages on takes buffers, which are the system's memory too.
        loop_.post(std::move(done));
      }
    });
  }
}

Result<std::unique_ptr<HugePageMemory::Slab>> HugePageMemory::place(uint64_t size,
                                                                    FileNumber number,
                                                                    const Fd& file) {
  CHECK(!workers_.empty());
  if (size == 0 || mapped_files_ == kMaxMappedFiles) {
    return failure("a donor has at most {} slabs in memory, and no empty one", kMaxMappedFiles);
  }
  TRY_ASSIGN(const MutableBytes space, take_space(size));
  if (file) {
    if (::mmap(space.data(), size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(), 0) ==
        MAP_FAILED) {
      return errno_failure("map a slab");
    }
    ++mapped_files_;
    // It is never swapped anyway, and the kernel frees locked pages at half the rate.
    ::munlock(space.data(), size);
    advise_for_slabs(space.data(), size, size);
  }
  Worker& worker = *workers_[slabs_ever_made_++ % workers_.size()];
  return std::make_unique<Slab>(*this, worker, space, number);
}

Result<MutableBytes> HugePageMemory::take_space(uint64_t size) {
  const std::lock_guard lock(mutex_);
  std::vector<std::byte*>& free = free_[size];
  if (free.empty()) {
    const uint64_t count = std::max<uint64_t>(kArenaSize / size, 1);
    const uint64_t mapped = count * size + kHugePageSize;
    void* const start = map_anonymous(nullptr, mapped);
    if (start == MAP_FAILED) {
      return errno_failure("map {} for slabs", format_size(mapped));
    }
    arenas_.emplace_back(static_cast<std::byte*>(start), Unmap{mapped});
    advise_for_slabs(start, mapped, folder_ ? kPageSize : size);
    const auto address = reinterpret_cast<uintptr_t>(start);
    std::byte* const first = arenas_.back().get() + (round_up(address, kHugePageSize) - address);
    for (uint64_t i = count; i-- > 0;) {
      free.push_back(first + i * size);
    }
  }
  const MutableBytes space(free.back(), size);
  free.pop_back();
  return space;
}

// One huge page at a time, so that a return never waits long, and all new slabs advance together.
void HugePageMemory::populate(Worker& worker, MutableBytes rest, std::weak_ptr<void> while_alive) {
  worker.add_chore([this, &worker, rest, while_alive = std::move(while_alive)] {
    const size_t step = std::min<size_t>(rest.size(), kHugePageSize);
    if (!while_alive.expired()) {
      touch(rest.first(step));
    }
    if (!while_alive.expired() && step < rest.size()) {
      untouched_ -= step;
      populate(worker, rest.subspan(step), while_alive);
    } else {
      untouched_ -= rest.size();
    }
  });
}

void HugePageMemory::give_back(MutableBytes space, FileNumber file) {
  // This clears an anonymous slab for its next tenant. For a file it shortens the next call, during
  // which no other thread can change the map.
  CHECK(drop_pages(space));
  if (file != FileNumber::kNone) {
    CHECK(map_anonymous(space.data(), space.size()) != MAP_FAILED);
    advise_for_slabs(space.data(), space.size(), kPageSize);
    --mapped_files_;
    folder_->remove_slab(file);
  }
  const std::lock_guard lock(mutex_);
  free_[space.size()].push_back(space.data());
}

}  // namespace spillway
