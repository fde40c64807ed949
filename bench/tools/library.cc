// Latency and throughput of one volume, with no device in front of it. Every page read is checked.

#include <deque>
#include <random>

#include "borrower/borrower.h"
#include "stamp.h"
#include "tools.h"

namespace spillway::bench {
namespace {

struct LibraryOptions {
  BorrowerOptions borrower{.name = "benchmark"};
  uint64_t size = 256 * kMiB;
  uint32_t milliseconds = 2000;
};

struct Pattern {
  const char* name;
  bool writes;
  uint32_t batch_pages;
  uint32_t depth;
};

constexpr std::array kPatterns = {
    Pattern{"read 4K", false, 1, 1},       Pattern{"read 4K x32", false, 1, 32},
    Pattern{"read 256K x8", false, 64, 8}, Pattern{"write 256K x8", true, 64, 8},
    Pattern{"write 4K", true, 1, 1},       Pattern{"write 4K x32", true, 1, 32},
};

class Driver {
 public:
  Driver(EventLoop& loop, PageStore& store, uint64_t size)
      : loop_(loop), store_(store), versions_(size / kPageSize) {}

  void fill() {
    Lane lane(*this, {"fill", true, kMaxBatchPages, 1}, 0);
    for (uint32_t first = 0; first < versions_.size(); first += kMaxBatchPages) {
      lane.submit(first);
      drain();
    }
  }

  // Returns a JSON member.
  std::string measure(const Pattern& pattern, Duration duration) {
    latencies_ = {};
    const Instant start = monotonic_now();
    end_ = start + duration;
    std::deque<Lane> lanes;
    for (uint32_t index = 0; index < pattern.depth; ++index) {
      lanes.emplace_back(*this, pattern, index).submit_at_random();
    }
    drain();
    const uint64_t bytes = latencies_.count() * pattern.batch_pages * kPageSize;
    return fmt::format(R"("{}": {{"latency": {}, "bytes_per_second": {:.0f}}})", pattern.name,
                       to_json(latencies_),
                       static_cast<double>(bytes) / ((monotonic_now() - start) / 1.0s));
  }

 private:
  // Keeps one batch in flight, within its own share of the pages.
  class Lane final : public Completion {
   public:
    Lane(Driver& driver, const Pattern& pattern, uint32_t index)
        : driver_(driver),
          pattern_(pattern),
          index_(index),
          pages_(pattern.batch_pages),
          data_(pattern.batch_pages * kPageSize) {}

    void submit_at_random() {
      const uint64_t choices = driver_.versions_.size() / pages_.size() / pattern_.depth;
      submit((driver_.random_() % choices * pattern_.depth + index_) * pages_.size());
    }

    void submit(uint64_t first) {
      for (size_t i = 0; i < pages_.size(); ++i) {
        pages_[i] = static_cast<PageNumber>(first + i);
        if (pattern_.writes) {
          ++driver_.versions_[first + i];
          stamp(i).write(&data_[i * kPageSize]);
        }
      }
      ++driver_.in_flight_;
      start_ = monotonic_now();
      PageStore& store = driver_.store_;
      CHECK(pattern_.writes ? store.page_out(pages_, data_.data(), *this)
                            : store.page_in(pages_, data_.data(), Urgency::kDemand, *this));
    }

    void complete(PageMask lost) override {
      const Instant now = monotonic_now();
      driver_.latencies_.record(now - start_);
      --driver_.in_flight_;
      for (size_t i = 0; i < pages_.size() && !pattern_.writes; ++i) {
        CHECK(lost == 0 && stamp(i).matches(&data_[i * kPageSize]));
      }
      if (now < driver_.end_) {
        submit_at_random();
      }
    }

   private:
    Stamp stamp(size_t i) const {
      return {0, pages_[i], driver_.versions_[static_cast<size_t>(pages_[i])]};
    }

    Driver& driver_;
    Pattern pattern_;
    uint32_t index_;
    std::vector<PageNumber> pages_;
    std::vector<std::byte> data_;
    Instant start_;
  };

  void drain() {
    while (in_flight_ != 0) {
      loop_.turn(1s);
    }
  }

  EventLoop& loop_;
  PageStore& store_;
  std::vector<uint32_t> versions_;
  std::minstd_rand random_{std::random_device()()};
  Histogram latencies_;
  Instant end_{};
  size_t in_flight_ = 0;
};

Result<int> measure(const LibraryOptions& options) {
  constexpr uint64_t kSizeUnit = 2 * kMiB;
  if (options.size == 0 || options.size % kSizeUnit != 0) {
    return failure("--size must be a multiple of {}", format_size(kSizeUnit));
  }
  TRY_ASSIGN(const auto loop, EventLoop::create());
  TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
  Driver driver(*loop, borrower->store(), options.size);
  driver.fill();
  fmt::print(R"({{"metadata_bytes": {})", borrower->stats().metadata_bytes);
  for (const Pattern& pattern : kPatterns) {
    fmt::print(",\n{}", driver.measure(pattern, std::chrono::milliseconds(options.milliseconds)));
  }
  fmt::print("}}\n");
  borrower->close();
  return 0;
}

}  // namespace

void add_library_command(Command program) {
  const auto options = std::make_shared<LibraryOptions>();
  Command library = program.subcommand("library", "Time page-ins and page-outs of one volume");
  library.agent_socket(options->borrower.agent_socket);
  library.protection(options->borrower.protection);
  library.path("--state", options->borrower.state_folder, "A folder on a ramfs for its state");
  library.size("--size", options->size, "The volume's size");
  library.number("--milliseconds", options->milliseconds, "How long each pattern runs");
  library.on_run([options] { return measure(*options); });
}

}  // namespace spillway::bench
