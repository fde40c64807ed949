#include "os/huge_page_memory.h"

#include <malloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>

#include "base/drop_pages.h"

namespace spillway {
namespace {

constexpr uint64_t kArenaSize = 1 * kGiB;

}  // namespace

class HugePageMemory::Slab final : public MemorySlab {
 public:
  Slab(HugePageMemory& memory, Worker& worker, MutableBytes space)
      : memory_(memory), worker_(worker), space_(space) {
    memory_.untouched_ += space_.size();
    memory_.populate(worker_, space_, alive_);
  }
  ~Slab() override {
    alive_.reset();
    memory_.give_back(worker_, space_);
  }

  MutableBytes bytes() override { return space_; }

 private:
  HugePageMemory& memory_;
  Worker& worker_;
  MutableBytes space_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
};

void HugePageMemory::Unmap::operator()(std::byte* start) const {
  ::munmap(start, size);
}

Result<std::unique_ptr<MemorySlab>> HugePageMemory::allocate(uint64_t size) {
  TRY_ASSIGN(const MutableBytes space, take_space(size));
  return std::make_unique<Slab>(*this, workers_[slabs_ever_made_++ % workers_.size()], space);
}

void HugePageMemory::after_returns(std::function<void()> done) {
  const auto busy_workers = std::make_shared<std::atomic<size_t>>(workers_.size());
  for (Worker& worker : workers_) {
    worker.add_task([this, busy_workers, done]() mutable {
      if (--*busy_workers == 0) {
        ::malloc_trim(0);  // Handing pages on takes buffers, which are the system's memory too.
        loop_.post(std::move(done));
      }
    });
  }
}

Result<MutableBytes> HugePageMemory::take_space(uint64_t size) {
  const std::lock_guard lock(mutex_);
  std::vector<std::byte*>& free = free_[size];
  if (free.empty()) {
    const uint64_t count = std::max<uint64_t>(kArenaSize / size, 1);
    const uint64_t mapped = count * size + kHugePageSize;
    void* const start = ::mmap(nullptr, mapped, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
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

void HugePageMemory::give_back(Worker& worker, MutableBytes space) {
  worker.add_task([this, space] {
    // This is also what clears the slab for its next tenant.
    CHECK(drop_pages(space));
    const std::lock_guard lock(mutex_);
    free_[space.size()].push_back(space.data());
  });
}

}  // namespace spillway
