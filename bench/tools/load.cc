// Many volumes in one process, with skewed traffic whose every page is checked. It obeys words on
// standard input, and answers each with a line of JSON about the time since the last answer:
//
//   fill     writes every page of every volume, all volumes at once
//   verify   reads every page back
//   report   answers at once

#include <fmt/format.h>

#include <deque>
#include <iostream>
#include <random>

#include "os/limits.h"
#include "tenant.h"
#include "tools.h"

namespace spillway::bench {
namespace {

constexpr double kReadShare = 0.8;

struct LoadOptions {
  std::vector<std::string> agents;
  std::optional<Protection> protection;
  uint64_t size = kMiB;
  uint32_t rate = 200;
};

class Load {
 public:
  Load(EventLoop& loop, const LoadOptions& options)
      : loop_(loop), options_(options), next_touch_(loop.new_timer([this] { touch(); })) {}

  Status start() {
    for (const std::string& agent : options_.agents) {
      const std::string name = fmt::format("load-{}-{}", ::getpid(), tenants_.size());
      TRY_ASSIGN(auto borrower, Borrower::start(loop_, {agent, name, options_.protection}));
      tenants_.emplace_back(std::move(borrower), random_(), pages(), counters_);
    }
    touch();
    return {};
  }

  Status obey(std::string_view word) {
    if (word != "fill" && word != "verify") {
      return word == "report" ? Status() : failure("'{}' is not fill, verify or report", word);
    }
    for (Tenant& tenant : tenants_) {
      tenant.sweep(word == "fill" ? Tenant::Access::kWrite : Tenant::Access::kRead);
    }
    while (counters_.sweeps_running != 0) {
      loop_.turn(1s);
    }
    return {};
  }

  void answer() {
    Duration pending{};
    for (const Tenant& tenant : tenants_) {
      pending = std::max(pending, tenant.reading_for(loop_.now()));
    }
    fmt::print(R"({{"reads_us": [{}], "writes_us": [{}], "first_acknowledgements_us": [{}], )",
               fmt::join(counters_.reads, ","), fmt::join(counters_.writes, ","),
               fmt::join(counters_.first_acknowledgements, ","));
    fmt::print(R"("pending_read_us": [{}], "wrong_pages": {}, "lost_pages": {})", pending / 1us,
               counters_.wrong_pages, counters_.lost_pages);
    print_sum("disk_bytes", &VolumeStats::disk_bytes);
    print_sum("degraded_bytes", &VolumeStats::degraded_bytes);
    print_sum("pages_repaired", &VolumeStats::pages_repaired);
    fmt::print("}}\n");
    std::fflush(stdout);
    counters_ = {};
  }

 private:
  uint32_t pages() const { return options_.size / kPageSize; }

  // About half of the draws fall in the first eighth.
  uint32_t draw_skewed(size_t count) {
    const double even = std::uniform_real_distribution()(random_);
    return static_cast<uint32_t>(even * even * even * static_cast<double>(count));
  }

  void touch() {
    const bool reads = std::bernoulli_distribution(kReadShare)(random_);
    tenants_[draw_skewed(tenants_.size())].touch(
        reads ? Tenant::Access::kRead : Tenant::Access::kWrite, draw_skewed(pages()));
    const auto gap = std::exponential_distribution<double>(options_.rate)(random_) * 1s;
    next_touch_->set(loop_.now() + std::chrono::duration_cast<Duration>(gap));
  }

  void print_sum(const char* name, uint64_t VolumeStats::*figure) const {
    uint64_t sum = 0;
    for (const Tenant& tenant : tenants_) {
      sum += tenant.borrower().stats().*figure;
    }
    fmt::print(R"(, "{}": {})", name, sum);
  }

  EventLoop& loop_;
  const LoadOptions& options_;
  std::mt19937_64 random_{std::random_device()()};
  Counters counters_;
  std::deque<Tenant> tenants_;
  std::unique_ptr<Timer> next_touch_;
};

Result<int> run_load(const LoadOptions& options) {
  if (options.size < kPageSize || options.rate == 0) {
    return failure("--size must be at least a page, and --rate at least 1");
  }
  raise_descriptor_limit();
  TRY_ASSIGN(const auto loop, EventLoop::create());
  Load load(*loop, options);
  TRY(load.start());
  bool has_input = false;
  TRY_ASSIGN(const auto input,
             loop->watch(STDIN_FILENO, EPOLLIN, [&](uint32_t) { has_input = true; }));
  while (true) {
    load.answer();
    for (has_input = false; !has_input;) {
      loop->turn(1s);
    }
    std::string word;
    if (!std::getline(std::cin, word)) {
      return 0;
    }
    TRY(load.obey(word));
  }
}

}  // namespace

void add_load_command(Command program) {
  const auto options = std::make_shared<LoadOptions>();
  Command load = program.subcommand("load", "Run checked traffic on many volumes");
  load.size("--size", options->size, "Of each volume");
  load.number("--rate", options->rate, "Single-page operations a second, in all");
  load.protection(options->protection);
  load.rest("SOCKET", options->agents, "An agent's socket for each volume");
  load.on_run([options] { return run_load(*options); });
}

}  // namespace spillway::bench
