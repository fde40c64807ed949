// Usage: ring_advice MIB
//
// Empties MIB of cold pages by advice that goes through an io_uring, made before any were cold, and
// checks that they read as zeros. The pager must trust io_uring: see docs/limits.md.

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/ring.h"

int main(int argc, char** argv) {
  using namespace programs;
  EXPECT(argc == 2, "usage: ring_advice MIB");
  const Ring ring;
  Pages pages = Pages::map(std::stoul(argv[1]) * kPagesPerMiB);
  pages.write_all();
  expect_were_out(pages.pages_out(), pages.count() / 3);
  const int result = ring.advise(pages, MADV_DONTNEED);
  EXPECT(result == 0, "the advice gave {}", result);
  pages.now_zeros();
  pages.check_all();
}
