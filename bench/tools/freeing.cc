// How fast the kernel takes slabs back, for each kind of memory that a donor could lend. See
// journal/freeing-slabs.md.

#include <fcntl.h>
#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/shm.h>

#include <atomic>
#include <map>
#include <vector>

#include "base/drop_pages.h"
#include "base/text.h"
#include "os/threads.h"
#include "tools.h"

namespace spillway::bench {
namespace {

constexpr uint64_t kSlabBytes = 32 * kMiB;
constexpr uint32_t kFillingThreads = 8;

enum class Backing : uint8_t { kAnonymous, kFiles, kHoles, kSegments };

const std::map<std::string_view, Backing> kBackings = {{"anonymous", Backing::kAnonymous},
                                                       {"files", Backing::kFiles},
                                                       {"holes", Backing::kHoles},
                                                       {"segments", Backing::kSegments}};

struct FreeingOptions {
  Backing backing = Backing::kAnonymous;
  uint64_t size = 8 * kGiB;
  uint32_t threads = 4;
  Path folder = "/dev/shm";
  bool locks = false;
  bool asks_for_huge_pages = false;
  bool collapses = false;
};

// Slabs side by side in one range of addresses. No file or segment has a name, so a kill leaves
// nothing behind; the kernel frees a named one by the same calls.
class Slabs {
 public:
  explicit Slabs(const FreeingOptions& options) : options_(options) {
    void* const start = ::mmap(nullptr, options.size + kHugePageSize, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(start != MAP_FAILED);
    const auto address = reinterpret_cast<uintptr_t>(start);
    first_ = static_cast<std::byte*>(start) + (round_up(address, kHugePageSize) - address);
  }

  size_t count() const { return options_.size / kSlabBytes; }

  Status map_all() const {
    const uint64_t step = options_.backing == Backing::kHoles ? count() * kSlabBytes : kSlabBytes;
    for (std::byte* next = first_; next < first_ + count() * kSlabBytes; next += step) {
      if (options_.backing != Backing::kAnonymous) {
        TRY(options_.backing == Backing::kSegments ? map_segment(next) : map_file({next, step}));
      }
      if (options_.locks && ::mlock2(next, step, MLOCK_ONFAULT) != 0) {
        return errno_failure("lock a slab");
      }
      if (options_.asks_for_huge_pages) {
        ::madvise(next, step, MADV_HUGEPAGE);
      }
    }
    return {};
  }

  void fill(size_t slab) const {
    if (options_.collapses) {
      for (uint64_t offset = 0; offset < kSlabBytes; offset += kHugePageSize) {
        at(slab)[offset] = std::byte{1};  // The kernel collapses no range that is empty.
      }
      ::madvise(at(slab), kSlabBytes, MADV_COLLAPSE);
    }
    CHECK(::madvise(at(slab), kSlabBytes, MADV_POPULATE_WRITE) == 0);
  }

  void free(size_t slab) const {
    if (options_.backing == Backing::kAnonymous) {
      CHECK(drop_pages({at(slab), kSlabBytes}));
    } else if (options_.backing == Backing::kHoles) {
      CHECK(drop_pages({at(slab), kSlabBytes}));
      CHECK(::fallocate(last_file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                        at(slab) - first_, kSlabBytes) == 0);
    } else {
      CHECK(drop_pages({at(slab), kSlabBytes}));
      CHECK(::munmap(at(slab), kSlabBytes) == 0);
    }
  }

 private:
  std::byte* at(size_t slab) const { return first_ + slab * kSlabBytes; }

  Status map_file(MutableBytes space) const {
    TRY_ASSIGN(last_file_, open_file(options_.folder, O_RDWR | O_TMPFILE, 0600));
    if (::ftruncate(last_file_.get(), static_cast<off_t>(space.size())) != 0 ||
        ::mmap(space.data(), space.size(), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
               last_file_.get(), 0) == MAP_FAILED) {
      return errno_failure("map a file in {}", options_.folder.string());
    }
    if (options_.backing == Backing::kFiles) {
      last_file_.reset();
    }
    return {};
  }

  static Status map_segment(std::byte* start) {
    const int id = ::shmget(IPC_PRIVATE, kSlabBytes, 0600);
    const bool is_mapped =
        ::shmat(id, start, SHM_REMAP) == start && ::shmctl(id, SHM_LOCK, {}) == 0;
    const Status mapped = is_mapped ? Status() : errno_failure("map a locked segment");
    ::shmctl(id, IPC_RMID, nullptr);
    return mapped;
  }

  const FreeingOptions& options_;
  std::byte* first_;
  mutable Fd last_file_;
};

// Returns how long that took.
Duration for_each_slab(const Slabs& slabs, void (Slabs::*work)(size_t) const, uint32_t threads) {
  const Instant start = monotonic_now();
  std::atomic<size_t> next = 0;
  std::vector<std::jthread> running;
  for (uint32_t i = 0; i < threads; ++i) {
    running.emplace_back([&] {
      for (size_t slab = next++; slab < slabs.count(); slab = next++) {
        (slabs.*work)(slab);
      }
    });
  }
  running.clear();
  return monotonic_now() - start;
}

// The share of this process's resident memory that is mapped by huge pages.
double huge_share() {
  const std::string sums = read_file("/proc/self/smaps_rollup").value_or("");
  const auto kib = [&](const char* name) { return number_after(sums, name).value_or(0); };
  return static_cast<double>(kib("AnonHugePages:") + kib("ShmemPmdMapped:")) /
         static_cast<double>(kib("Rss:"));
}

Result<int> time_freeing(const FreeingOptions& options) {
  Slabs slabs(options);
  TRY(slabs.map_all());
  const Duration filling = for_each_slab(slabs, &Slabs::fill, kFillingThreads);
  const double huge = huge_share();
  // As a donor has during a reclaim. The threads inherit it.
  const sched_param real_time{.sched_priority = 1};
  ::sched_setscheduler(0, SCHED_RR, &real_time);
  const Duration cpu_before = process_cpu_time();
  const Duration freeing = for_each_slab(slabs, &Slabs::free, options.threads);
  fmt::print(R"({{"bytes": {}, "huge_share": {:.2f}, "fill_seconds": {:.2f}, )"
             R"("free_seconds": {:.3f}, "free_cpu_seconds": {:.2f}}})"
             "\n",
             slabs.count() * kSlabBytes, huge, filling / 1.0s, freeing / 1.0s,
             (process_cpu_time() - cpu_before) / 1.0s);
  return 0;
}

}  // namespace

void add_freeing_command(Command program) {
  const auto options = std::make_shared<FreeingOptions>();
  Command freeing = program.subcommand("freeing", "Fill slabs, and time their return");
  freeing.option(
      "--backing", "KIND",
      [options](std::string_view name) -> Status {
        if (!kBackings.contains(name)) {
          return failure("it must be anonymous, files, holes or segments");
        }
        options->backing = kBackings.at(name);
        return {};
      },
      "anonymous; files, one for each slab; holes in one file; or locked System V segments");
  freeing.size("--size", options->size, "Of all the slabs together");
  freeing.number("--threads", options->threads, "That free them");
  freeing.path("--folder", options->folder, "For the files: a tmpfs or a ramfs");
  freeing.flag("--lock", options->locks, "Lock the mappings in memory");
  freeing.flag("--huge", options->asks_for_huge_pages, "Ask for huge pages with MADV_HUGEPAGE");
  freeing.flag("--collapse", options->collapses, "Make huge pages with MADV_COLLAPSE");
  freeing.on_run([options] { return time_freeing(*options); });
}

}  // namespace spillway::bench
