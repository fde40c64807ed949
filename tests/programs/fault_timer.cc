// Times page faults as a program feels them, for bench/faults.py. Prints one JSON object.
//
//   fault_timer MIB random THREADS     reads pages that are out, in random order
//   fault_timer MIB dirty THREADS      writes them instead, so each fault costs a page-out too
//   fault_timer MIB scan read|write    goes through all pages in order, again and again
//   fault_timer MIB paced MICROSECONDS prints "ready", waits for a line on stdin, and then writes
//                                      pages that are out, computing for so long before each

#include <algorithm>
#include <chrono>
#include <iostream>
#include <mutex>
#include <random>

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/system.h"

namespace programs {
namespace {

using Clock = std::chrono::steady_clock;
constexpr double kSeconds = 3;
constexpr double kPacedSeconds = 8;

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

// Checks one word only, so that the fault is all that is timed.
void touch(const Pages& pages, size_t index, bool dirty) {
  auto* const word = reinterpret_cast<volatile Tag*>(pages.at(index));
  EXPECT(*word == pages.tag(index), "page {} holds wrong data", index);
  if (dirty) {
    word[1] = word[1] + 1;  // A page that has not changed leaves without a page-out.
  }
}

struct Manner {
  bool dirty = false;
  double seconds = kSeconds;
  double computing = 0;  // Seconds of processor time before each fault.
};

double processor_seconds() {
  timespec used{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec + used.tv_nsec / 1e9;
}

void compute_for(double seconds) {
  if (seconds > 0) {
    for (const double until = processor_seconds() + seconds; processor_seconds() < until;) {
    }
  }
}

std::vector<double> time_random_faults(const Pages& pages, uint64_t seed, const Manner& manner) {
  std::mt19937_64 random(seed);
  std::vector<double> waits;
  for (const auto start = Clock::now(); seconds_since(start) < manner.seconds;) {
    if (const size_t index = random() % pages.count(); pages.is_out(index)) {
      compute_for(manner.computing);
      const auto before = Clock::now();
      touch(pages, index, manner.dirty);
      waits.push_back(seconds_since(before));
    }
  }
  return waits;
}

void report_random_faults(const Pages& pages, size_t threads, const Manner& manner) {
  std::mutex mutex;
  std::vector<double> waits;
  in_threads(threads, [&](size_t thread) {
    const auto own = time_random_faults(pages, thread, manner);
    const std::scoped_lock lock(mutex);
    waits.insert(waits.end(), own.begin(), own.end());
  });
  EXPECT(!waits.empty(), "no page was out");
  std::sort(waits.begin(), waits.end());
  const auto microseconds = [&](double rank) { return 1e6 * waits[rank * (waits.size() - 1)]; };
  fmt::print(R"({{"p50": {}, "p99": {}, "p999": {}, "max": {}, "per_second": {}}})",
             microseconds(0.5), microseconds(0.99), microseconds(0.999), microseconds(1),
             waits.size() / manner.seconds);
}

void await_start() {
  std::cout << "ready" << std::endl;
  std::cin.get();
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
  EXPECT(argc == 4, "usage: fault_timer MIB random|dirty|scan|paced ARGUMENT");
  Pages pages = Pages::map(std::stoul(argv[1]) * kPagesPerMiB);
  pages.write_all();
  if (const std::string mode = argv[2]; mode == "scan") {
    report_scans(pages, argv[3] == std::string("write"));
  } else if (mode == "paced") {
    await_start();
    report_random_faults(pages, 1, {true, kPacedSeconds, std::stod(argv[3]) / 1e6});
  } else {
    report_random_faults(pages, std::stoul(argv[3]), {.dirty = mode == "dirty"});
  }
  return 0;
}
