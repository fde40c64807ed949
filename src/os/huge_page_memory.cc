#include "os/huge_page_memory.h"

#include <malloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>

#include <algorithm>
#include <atomic>

#include "base/drop_pages.h"
#include "os/file.h"

namespace spillway {
namespace {

constexpr uint64_t kArenaSize = 1 * kGiB;

void* map_anonymous(uint64_t size) {
  return ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE,
                -1, 0);
}

// SHM_LOCK keeps it out of swap, and succeeds wherever lock_all_memory() does. A locked mapping
// would too, but the kernel unlocks each of its pages before it frees it, which halves the rate.
void* map_locked_segment(uint64_t size) {
  const int id = ::shmget(IPC_PRIVATE, size, SHM_NORESERVE | 0600);
  if (id < 0) {
    return MAP_FAILED;
  }
  void* const start = ::shmat(id, nullptr, 0);
  ::shmctl(id, SHM_LOCK, nullptr);
  ::shmctl(id, IPC_RMID, nullptr);  // It ends with the mapping.
  if (start != MAP_FAILED) {
    ::munlock(start, size);
  }
  return start;
}

}  // namespace

bool may_have_huge_pages() {
  const Result<std::string> setting = read_file("/sys/kernel/mm/transparent_hugepage/enabled");
  return setting && setting->find("[never]") == std::string::npos &&
         ::prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) != 1;
}

class HugePageMemory::Slab final : public MemorySlab {
 public:
  Slab(HugePageMemory& memory, Lane& lane, MutableBytes space)
      : memory_(memory), lane_(lane), space_(space) {
    memory_.untouched_ += space_.size();
    memory_.populate(lane_.worker, space_, alive_);
  }
  ~Slab() override {
    alive_.reset();
    memory_.give_back(lane_, space_);
  }

  MutableBytes bytes() override { return space_; }

 private:
  HugePageMemory& memory_;
  Lane& lane_;
  MutableBytes space_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
};

void HugePageMemory::Unmap::operator()(std::byte* start) const {
  ::munmap(start, size);
}

HugePageMemory::HugePageMemory(EventLoop& loop, size_t workers)
    : loop_(loop), has_huge_pages_(may_have_huge_pages()), lanes_(workers) {}

Result<std::unique_ptr<MemorySlab>> HugePageMemory::allocate(uint64_t size) {
  CHECK(!lanes_.empty());
  Lane& lane = lanes_[slabs_ever_made_++ % lanes_.size()];
  TRY_ASSIGN(const MutableBytes space, take_space(lane, size));
  return std::make_unique<Slab>(*this, lane, space);
}

void HugePageMemory::after_returns(std::function<void()> done) {
  const auto busy_workers = std::make_shared<std::atomic<size_t>>(lanes_.size());
  for (Lane& lane : lanes_) {
    lane.worker.add_task([this, busy_workers, done]() mutable {
      if (--*busy_workers == 0) {
        ::malloc_trim(0);  // Handing pages on takes buffers, which are the system's memory too.
        loop_.post(std::move(done));
      }
    });
  }
}

Result<MutableBytes> HugePageMemory::take_space(Lane& lane, uint64_t size) {
  const std::lock_guard lock(mutex_);
  std::vector<std::byte*>& free = lane.free[size];
  if (free.empty()) {
    const uint64_t count = std::max<uint64_t>(kArenaSize / size, 1);
    const uint64_t mapped = count * size + kHugePageSize;
    void* const start = has_huge_pages_ ? map_anonymous(mapped) : map_locked_segment(mapped);
    if (start == MAP_FAILED) {
      return errno_failure("map {} for slabs", format_size(mapped));
    }
    arenas_.emplace_back(static_cast<std::byte*>(start), Unmap{mapped});
    // A huge page that two slabs shared could not be returned with either.
    ::madvise(start, mapped, size % kHugePageSize == 0 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    ::madvise(start, mapped, MADV_DONTDUMP);
    ::madvise(start, mapped, MADV_DONTFORK);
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
    if (!while_alive.expired() && ::madvise(rest.data(), step, MADV_POPULATE_WRITE) == 0 &&
        step < rest.size()) {
      untouched_ -= step;
      populate(worker, rest.subspan(step), while_alive);
    } else {
      untouched_ -= rest.size();
    }
  });
}

void HugePageMemory::give_back(Lane& lane, MutableBytes space) {
  lane.worker.add_task([this, &lane, space] {
    // This is also what clears the slab for its next tenant.
    CHECK(drop_pages(space));
    CHECK(has_huge_pages_ || ::madvise(space.data(), space.size(), MADV_REMOVE) == 0);
    const std::lock_guard lock(mutex_);
    lane.free[space.size()].push_back(space.data());
  });
}

}  // namespace spillway
