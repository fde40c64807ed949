// Times page faults as a program feels them, for bench/faults.py. Prints one JSON object.
//
//   fault_timer MIB random THREADS     reads pages that are out, in random order
//   fault_timer MIB dirty THREADS      writes them instead, so each fault costs a page-out too
//   fault_timer MIB scan read|write    goes through all pages in order, again and again

#include <algorithm>
#include <chrono>
#include <mutex>
#include <random>

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/system.h"

namespace programs {
namespace {

using Clock = std::chrono::steady_clock;
constexpr double kSeconds = 3;

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

// Checks one word only, so that the fault is all that is timed.
void touch(const Pages& pages, size_t index, bool dirty) {
  auto* const word = reinterpret_cast<volatile Tag*>(pages.at(index));
  EXPECT(*word == pages.tag(index), "page {} holds wrong data", index);
  if (dirty) {
    *word = pages.tag(index);
  }
}

std::vector<double> time_random_faults(const Pages& pages, uint64_t seed, bool dirty) {
  std::mt19937_64 random(seed);
  std::vector<double> waits;
  for (const auto start = Clock::now(); seconds_since(start) < kSeconds;) {
    if (const size_t index = random() % pages.count(); pages.is_out(index)) {
      const auto before = Clock::now();
      touch(pages, index, dirty);
      waits.push_back(seconds_since(before));
    }
  }
  return waits;
}

void report_random_faults(const Pages& pages, size_t threads, bool dirty) {
  std::mutex mutex;
  std::vector<double> waits;
  in_threads(threads, [&](size_t thread) {
    const auto own = time_random_faults(pages, thread, dirty);
    const std::scoped_lock lock(mutex);
    waits.insert(waits.end(), own.begin(), own.end());
  });
  EXPECT(!waits.empty(), "no page was out");
  std::sort(waits.begin(), waits.end());
  const auto microseconds = [&](double rank) { return 1e6 * waits[rank * (waits.size() - 1)]; };
  fmt::print(R"({{"p50": {}, "p99": {}, "p999": {}, "max": {}, "per_second": {}}})",
             microseconds(0.5), microseconds(0.99), microseconds(0.999), microseconds(1),
             waits.size() / kSeconds);
}

void report_scans(const Pages& pages, bool dirty) {
  const auto start = Clock::now();
  size_t scanned = 0;
  for (; seconds_since(start) < kSeconds; scanned += pages.bytes()) {
    for (size_t i = 0; i < pages.count(); ++i) {
      touch(pages, i, dirty);
    }
  }
  fmt::print(R"({{"seconds": {}, "scanned_bytes": {}}})", seconds_since(start), scanned);
}

}  // namespace
}  // namespace programs

int main(int argc, char** argv) {
  using namespace programs;
  EXPECT(argc == 4,
         "usage: fault_timer MIB random|dirty THREADS | fault_timer MIB scan read|write");
  Pages pages = Pages::map(std::stoul(argv[1]) * kPagesPerMiB);
  pages.write_all();
  if (const std::string mode = argv[2]; mode != "scan") {
    report_random_faults(pages, std::stoul(argv[3]), mode == "dirty");
  } else {
    report_scans(pages, argv[3] == std::string("write"));
  }
  return 0;
}
