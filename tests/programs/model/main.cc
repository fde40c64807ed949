// Usage: model SEED MIB THREADS STEPS
//
// Each thread takes STEPS random steps in its share of MIB of address space, and checks all that it
// reads against a model of Linux. Run it under a limit of a third of MIB. It fails unless every
// kind of step met pages that were out; a few thousand steps in all are enough for that.

#include <mutex>

#include "kit/expect.h"
#include "kit/system.h"
#include "model/walker.h"

int main(int argc, char** argv) {
  using namespace programs;
  EXPECT(argc == 5, "usage: model SEED MIB THREADS STEPS");
  const uint64_t seed = std::stoull(argv[1]);
  const size_t threads = std::stoul(argv[3]);
  const size_t pages_each = std::stoul(argv[2]) * kPagesPerMiB / threads;
  const size_t steps = std::stoul(argv[4]);

  // Far from where the kernel places mappings, so that holes stay holes. The arenas touch, so
  // the kernel merges mappings across threads.
  auto* const base = reinterpret_cast<char*>(0x2000'0000'0000);
  std::mutex mutex;
  std::map<std::string, size_t> cold_pages_met;
  in_threads(threads, [&](size_t thread) {
    Arena arena(base + thread * pages_each * kPage, pages_each,
                fmt::format("seed {}, thread {}", seed, thread));
    Walker walker(std::move(arena), seed * threads + thread, /*owns_break=*/thread == 0);
    walker.fill();
    walker.walk(steps);
    walker.finish();
    const std::scoped_lock lock(mutex);
    for (const auto& [step, pages] : walker.cold_pages_met()) {
      cold_pages_met[step] += pages;
    }
  });
  for (const auto& [step, pages] : cold_pages_met) {
    fmt::print("{}: {} cold pages\n", step, pages);
    std::fflush(stdout);
    expect_were_out(pages, 1);
  }
  return 0;
}
