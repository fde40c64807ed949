// Usage: burst private|shared|read|reread MIB THREADS
// The threads start together, fill MIB between them as fast as they can, and check what they wrote.
// With `read` the kernel touches the pages first, within large read(2) calls.
// With `reread` they are a memfd's, and read(2) makes each of them active.
// After SIGUSR1 they fill no further page, and go on to the check.

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <latch>
#include <span>
#include <thread>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {
namespace {

constexpr ptrdiff_t kMostPagesPerRead = 2 * kPagesPerMiB;

// Only both ends of a page are written, so that an emulated processor still outruns the swap.
struct Page {
  volatile uint64_t first;
  std::array<char, kPage - 2 * sizeof(uint64_t)> middle;
  volatile uint64_t last;
};

// Each thread takes its pages from here, so that all of them are at work until the end.
std::atomic<ptrdiff_t> pages_left;

uint64_t mark_of(const Page& page) {
  return reinterpret_cast<uintptr_t>(&page);
}

// Fills `step` pages at a time, and returns those that it has filled. `memfd` is what they map.
std::span<Page> fill(std::string_view kind, std::span<Page> pages, ptrdiff_t step, int memfd) {
  static const int zeros = SYS(::open("/dev/zero", O_RDONLY));
  size_t done = 0;
  for (; pages_left.fetch_sub(step) >= step; done += step) {
    if (kind == "read") {
      SYS(::read(zeros, &pages[done], step * kPage));
    }
    for (Page& page : pages.subspan(done, step)) {
      page.first = mark_of(page);
      page.last = ~mark_of(page);
    }
    for (int time = 0; kind == "reread" && time < 2; time++) {
      char byte = 0;
      SYS(::pread(memfd, &byte, 1, static_cast<off_t>(done * kPage)));
    }
  }
  return pages.first(done);
}

// Newest first, so that what is still resident is checked before it is pushed out.
void check(std::span<const Page> pages) {
  std::for_each(pages.rbegin(), pages.rend(), [](const Page& page) {
    EXPECT(page.first == mark_of(page) && page.last == ~mark_of(page), "the page at {:#x} is wrong",
           mark_of(page));
  });
}

void burst(std::string_view kind, ptrdiff_t page_count, ptrdiff_t thread_count) {
  const bool is_shared = kind == "shared" || kind == "reread";
  const ptrdiff_t step =
      kind == "read" ? std::min(kMostPagesPerRead, page_count / thread_count / 4) : 1;
  pages_left = page_count;
  std::latch started(thread_count);
  std::latch filled(thread_count);
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const int memfd = SYS(::memfd_create("burst", 0));
      SYS(::ftruncate(memfd, page_count * ptrdiff_t{kPage}));
      void* memory = SYS(::mmap(nullptr, page_count * kPage, kReadWrite,
                                is_shared ? MAP_SHARED : kPrivate, memfd, 0));
      const std::span own(static_cast<Page*>(memory), page_count);
      started.arrive_and_wait();
      const std::span<Page> written = fill(kind, own, step, memfd);
      filled.arrive_and_wait();
      check(written);
      SYS(::munmap(memory, own.size_bytes()));
      SYS(::close(memfd));
    });
  }
}

}  // namespace
}  // namespace programs

int main(int count, char** arguments) {
  EXPECT(count == 4, "usage: burst private|shared|read|reread MIB THREADS");
  SYS(std::signal(SIGUSR1, [](int) { programs::pages_left = 0; }));
  programs::burst(arguments[1], std::stol(arguments[2]) * ptrdiff_t{programs::kPagesPerMiB},
                  std::stol(arguments[3]));
}
