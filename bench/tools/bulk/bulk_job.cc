// A job that does nothing but touch memory, for bench/bulk.py.
//
//   bulk_job MODE THREADS MIB SECONDS
//
// It fills its memory, prints "ready" and waits for a line on stdin. It then works for so many
// seconds, prints a line of JSON, and ends when stdin does. The modes:
//
//   fill        touches a sixth of the memory, discards it, and starts again; the rest lies cold
//   fill-huge   the same, with MADV_HUGEPAGE
//   read        each thread reads a word of every page of its share, again and again
//   write       the same, and changes it
//   random      reads pages that are not resident, in random order

#include <atomic>
#include <iostream>
#include <random>
#include <string>

#include "common.h"

namespace bulk {
namespace {

constexpr size_t kRefilledDivisor = 6;

// A thread's share of the memory. Each way of working returns the number of pages that it touched.
class Share {
 public:
  Share(char* start, size_t bytes) : start_(start), bytes_(bytes), versions_(bytes / kRegion, 0) {}

  size_t refill(double until) {
    const size_t bytes = std::max<size_t>(bytes_ / kRefilledDivisor / kRegion, 1) * kRegion;
    size_t pages = 0;
    do {
      discard(start_, bytes);
      for (size_t offset = 0; offset < bytes; offset += kPage, ++pages) {
        // An atomic exchange, because a read before the write would be a fault of its own.
        std::atomic_ref word(*reinterpret_cast<uint64_t*>(start_ + offset));
        require(word.exchange(1) == 0, "a discarded page holds zeros");
      }
    } while (now_seconds() < until);
    return pages;
  }

  size_t scan(double until, bool writing) {
    size_t pages = 0;
    for (size_t region = 0; now_seconds() < until; region = (region + 1) % versions_.size()) {
      for (size_t offset = 0; offset < kRegion; offset += kPage, ++pages) {
        touch(region * kRegion + offset, writing);
      }
      versions_[region] += writing;
    }
    return pages;
  }

  size_t fault_at_random(double until) {
    std::mt19937_64 random(reinterpret_cast<uintptr_t>(start_));
    size_t pages = 0;
    while (now_seconds() < until) {
      const size_t offset = random() % (bytes_ / kPage) * kPage;
      unsigned char resident = 0;
      require(::mincore(start_ + offset, kPage, &resident) == 0, "mincore");
      if ((resident & 1) == 0) {
        touch(offset, false);
        ++pages;
      }
    }
    return pages;
  }

 private:
  void touch(size_t offset, bool writing) {
    auto* const word = reinterpret_cast<uint64_t*>(start_ + offset);
    require(*word == pattern_at(word) + versions_[offset / kRegion], "a page holds its data");
    if (writing) {
      ++*word;
    }
  }

  char* start_;
  size_t bytes_;
  std::vector<uint64_t> versions_;  // How often each region has been written.
};

size_t work(Share& share, const std::string& mode, double until) {
  if (mode == "fill" || mode == "fill-huge") {
    return share.refill(until);
  }
  if (mode == "random") {
    return share.fault_at_random(until);
  }
  require(mode == "read" || mode == "write", "a known mode");
  return share.scan(until, mode == "write");
}

}  // namespace
}  // namespace bulk

int main(int argc, char** argv) {
  using namespace bulk;
  require(argc == 5, "usage: bulk_job fill|fill-huge|read|write|random THREADS MIB SECONDS");
  const std::string mode = argv[1];
  const size_t threads = std::stoul(argv[2]);
  const size_t each = (std::stoul(argv[3]) << 20) / threads / kRegion * kRegion;
  char* const memory =
      map_memory(threads * each, mode == "fill-huge" ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  std::vector<Share> shares;
  for (size_t i = 0; i < threads; ++i) {
    shares.emplace_back(memory + i * each, each);
  }
  in_threads(threads, [&](size_t i) { write_pattern(memory + i * each, each); });
  if (mode.starts_with("fill")) {
    in_threads(threads, [&](size_t i) { shares[i].refill(0); });  // Makes room for the refills.
  }
  std::cout << "ready" << std::endl;
  std::string line;
  std::getline(std::cin, line);

  const double start = now_seconds();
  const double until = start + std::stod(argv[4]);
  std::atomic<size_t> pages = 0;
  in_threads(threads, [&](size_t i) { pages += work(shares[i], mode, until); });
  std::cout << fmt::format(R"({{"pages": {}, "seconds": {}}})", pages.load(), now_seconds() - start)
            << std::endl;
  std::getline(std::cin, line);
}
