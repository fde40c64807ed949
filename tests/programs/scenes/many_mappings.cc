// Processes that are near vm.max_map_count, or could come near it by growing.

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "hazards/hazard.h"

namespace programs {
namespace {

size_t count_mappings() {
  std::ifstream maps("/proc/self/maps");
  return std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
}

// False if the host allows so many that they would not fit under the limit.
bool use_mappings_but(size_t spare) {
  size_t most = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> most;
  const int file = SYS(open("/proc/self/exe", O_RDONLY));
  const bool fit = most < 70'000;
  for (size_t count = count_mappings(); fit && count + spare <= most + 1; ++count) {
    (void)mmap(nullptr, kPage, PROT_NONE, MAP_PRIVATE, file, 0);
  }
  return fit;
}

// Some of the memory is executable, and lies between two parts that it would merge with.
HAZARD(no_mapping_is_left) {
  Pages pages = spilled();
  Pages code = Pages::map(3);
  code.write_all();
  SYS(mprotect(code.at(1), kPage, kReadWrite | PROT_EXEC));
  use_mappings_but(0);
  for (int round = 0; round < 3; ++round) {
    pages.check_all();
    pages.write_all();
  }
  code.check_all();
}

// A pipe holds a page of each region, so every eviction has one to move back.
HAZARD(no_mapping_is_left_after_pages_were_moved_back) {
  constexpr size_t kPagesApart = 2 * kPagesPerMiB;
  Pages pages = spilled();
  std::array<int, 2> ends{};
  SYS(pipe(ends.data()));
  SYS(fcntl(ends[1], F_SETPIPE_SZ, pages.count() / kPagesApart * kPage));
  for (size_t page = 0; page + kPagesApart <= pages.count(); page += kPagesApart) {
    const iovec held{pages.at(page), kPage};
    SYS(vmsplice(ends[1], &held, 1, 0));
  }
  pages.write_all();
  use_mappings_but(0);
  pages.check_all();
}

// What is not locked is less than the pager's reserve.
HAZARD(locked_memory_leaves_little_room) {
  Pages locked = Pages::map(limit_pages() - 20 * kPagesPerMiB);
  SYS(mlock(locked.at(0), locked.bytes()));
  Pages pages = Pages::map(4 * kPagesPerMiB);
  sleep(1);  // Until the pager has registered them.
  pages.write_all();
  pages.check_all();
}

// It says when it has them all, and then pages slowly until its input ends.
HAZARD(many_mappings_stay_as_they_are) {
  const Pages pages = spilled();
  use_mappings_but(1000);
  SYS(write(STDOUT_FILENO, "\n", 1));
  size_t page = 0;
  for (pollfd input{STDIN_FILENO, POLLIN}; poll(&input, 1, 1) == 0;) {
    pages.check(page++ % pages.count());
  }
}

void grow_in_steps(const std::function<void*(size_t bytes)>& grow) {
  constexpr size_t kStep = 64;
  constexpr size_t kTolerated = 8;
  std::vector<Pages> blocks;
  blocks.reserve(3 * limit_pages() / kStep);
  size_t before = 0;
  while (blocks.size() < blocks.capacity()) {
    blocks.emplace_back(SYS(grow(kStep * kPage)), kStep).write_all();
    before = blocks.size() * kStep == limit_pages() ? count_mappings() : before;
    usleep(1000);
  }
  const size_t after = count_mappings();
  EXPECT(after <= before + kTolerated, "it has gained {} mappings", after - before);
  std::ranges::for_each(blocks, [](const Pages& block) { block.check_all(); });
}

HAZARD(memory_grows_by_brk) {
  grow_in_steps([](size_t bytes) { return sbrk(static_cast<intptr_t>(bytes)); });
}

HAZARD(memory_grows_by_mmap_with_few_mappings_left) {
  if (!use_mappings_but(1000)) {
    spilled();
    return;
  }
  grow_in_steps([](size_t bytes) { return mmap(nullptr, bytes, kReadWrite, kPrivate, -1, 0); });
}

}  // namespace
}  // namespace programs
