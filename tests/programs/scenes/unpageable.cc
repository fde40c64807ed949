// Programs that fit their limit, though most of it cannot be paged.

#include <unistd.h>

#include <chrono>
#include <cstring>
#include <list>
#include <random>

#include "hazards/hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

using namespace std::chrono_literals;

size_t most_of_the_limit() {
  return limit_pages() * 25 / 32;
}

// In steps, since nothing could make room for a burst of it.
void fill_slowly(const Pages& pages, const std::function<void(char*, size_t)>& fix_in_memory) {
  constexpr size_t kStep = 128 * kPage;
  for (char* step = pages.at(0); step < pages.at(pages.count()); step += kStep) {
    std::memset(step, 1, kStep);
    fix_in_memory(step, kStep);
    usleep(4000);
  }
}

// Returns once a small heap has been used for a second with no page of it taken away.
void use_a_small_heap(size_t pages = limit_pages() / 16) {
  Pages heap = Pages::map(pages);
  const auto now = std::chrono::steady_clock::now;
  const auto deadline = now() + 60s;
  std::minstd_rand random(fresh_tag());
  heap.write_all();
  for (auto disturbed_at = now(); now() - disturbed_at < 1s;) {
    EXPECT(now() < deadline, "its heap is never left alone");
    const bool some_are_out = heap.pages_out() > 0;
    const size_t page = random() % heap.count();
    heap.check(page);
    heap.write(page);
    if (some_are_out) {
      disturbed_at = now();
    } else {
      usleep(1000);
    }
  }
  heap.check_all();
}

HAZARD(small_heap_beside_locked_memory) {
  fill_slowly(Pages::map(most_of_the_limit()), [](char* at, size_t size) { SYS(mlock(at, size)); });
  use_a_small_heap();
}

HAZARD(larger_heap_beside_locked_memory) {
  fill_slowly(Pages::map(most_of_the_limit()), [](char* at, size_t size) { SYS(mlock(at, size)); });
  use_a_small_heap(limit_pages() * 9 / 64);
}

HAZARD(small_heap_beside_a_written_private_file) {
  const int file = scratch_file();
  SYS(ftruncate(file, most_of_the_limit() * kPage));
  fill_slowly(Pages::map(most_of_the_limit(), MAP_PRIVATE, file), [](char*, size_t) {});
  use_a_small_heap();
}

HAZARD(small_heap_beside_pinned_memory) {
  std::list<Ring> rings;
  fill_slowly(Pages::map(most_of_the_limit()),
              [&](char* at, size_t size) { rings.emplace_back().register_buffer(at, size); });
  use_a_small_heap();
}

HAZARD(burst_after_most_of_the_limit_was_locked) {
  const Pages locked = Pages::map(most_of_the_limit());
  fill_slowly(locked, [](char* at, size_t size) { SYS(mlock(at, size)); });
  use_a_small_heap();
  SYS(munlock(locked.at(0), locked.bytes()));

  spilled().check_all();
}

}  // namespace
}  // namespace programs
