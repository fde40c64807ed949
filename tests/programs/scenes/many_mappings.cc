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

// A pipe holds some pages, which so cannot leave.
HAZARD(no_mapping_is_left_beside_pages_in_a_pipe) {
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
  size_t out = 0;
  std::ranges::for_each(blocks, [&](const Pages& block) { out += block.pages_out(); });
  expect_were_out(out, limit_pages());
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
