#include "policy/readahead/unused_pages.h"

#include <sys/resource.h>

#include <algorithm>

#include "container/advice.h"
#include "os/pidfd.h"
#include "policy/pagemap.h"
#include "policy/readahead/memory_nodes.h"

namespace spillway::policy {
namespace {

long major_faults_of_thread() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_majflt;
}

// A read of /proc/PID/mem maps a page as the process's own read would. It pins nothing, so a page
// that a fork shares stays shared.
class Mapper {
 public:
  explicit Mapper(pid_t process) : memory_(open_or_nothing(proc_path(process, "mem"), O_RDONLY)) {}

  // False once a page has had to come from swap. The kernel has then probably dropped the others.
  bool map(uintptr_t chunk_start, uint16_t pages) const {
    for (const unsigned page : SetBits(pages)) {
      std::byte ignored{};
      read_at(memory_, &ignored, 1, static_cast<off_t>(chunk_start + page * kPageSize));
      if (major_faults_of_thread() != major_faults_) {
        return false;
      }
    }
    return true;
  }

 private:
  Fd memory_;
  long major_faults_ = major_faults_of_thread();
};

}  // namespace

void map_unused(const FetchedPages& fetched) {
  if (!allocate_on_nodes_of(fetched.process)) {
    return;
  }
  const Pagemap::Entries entries = Pagemap(fetched.process).region(fetched.region_start);
  const RegionPages swapped = Pagemap::pages_with(entries, Pagemap::kSwapped);
  const ChunkSet present = chunks_with(Pagemap::pages_with(entries, Pagemap::kPresent));
  const ChunkSet has_left_again = fetched.used & ~present;
  const Mapper mapper(fetched.process);
  ChunkSet mapped = 0;
  for (const unsigned chunk : SetBits(chunks_with(fetched.unseen) & ~has_left_again)) {
    mapped |= bit(chunk);
    if (!mapper.map(fetched.region_start + chunk * kChunkBytes,
                    fetched.unseen[chunk] & swapped[chunk])) {
      break;
    }
  }
  if (const Result<Fd> process = open_pidfd(fetched.process)) {
    for (const Range run : runs_of(mapped & ~present, fetched.region_start)) {
      advise(*process, run, MADV_COLD);
    }
  }
}

}  // namespace spillway::policy
