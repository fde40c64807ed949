// Replays a trace under the pager's policy and others. journal/bound.md says what the counts prove.

#include <future>
#include <queue>
#include <random>

#include "history.h"
#include "pager_model.h"
#include "tools.h"

namespace spillway::bench {
namespace {

using pager::TraceRecord;
using Step = History::Step;

// A miss is part of a run if one of the last few was close by.
constexpr size_t kRecentMisses = 64;
constexpr int64_t kWidestStride = 4 * kPageSize;

// All but the first keep every page that the recorded run had in memory, since the trace says
// nothing of how those were used. The first ignores such uses, so no policy can beat it.
enum class Policy : uint8_t { kBound, kOptimal, kLeastRecent, kRandom };
constexpr std::array kPolicies{
    std::pair{Policy::kBound, "bound"}, std::pair{Policy::kOptimal, "optimal"},
    std::pair{Policy::kLeastRecent, "lru"}, std::pair{Policy::kRandom, "random"}};

struct ReplayOptions {
  Path trace;
  uint64_t memory = 0;
  uint32_t milliseconds = 0;
  Path misses;
};

class Memory {
 public:
  Memory(const History& history, Policy policy, uint64_t capacity)
      : history_(history),
        policy_(policy),
        capacity_(capacity),
        pages_(history.birthplaces.size()) {}

  // Returns the page-ins.
  std::vector<TraceRecord> replay() && {
    for (const Step& step : history_.steps) {
      PageState& page = pages_[step.page];
      if (step.kind == Step::Kind::kDeath) {
        resident_ -= page.resident ? 1 : 0;
        page = {};
      } else if (step.kind == Step::Kind::kUse) {
        bring_in(step);
        page.rank.reset();
        if (policy_ == Policy::kBound) {
          offer(step);
        }
      } else if (!page.born || (page.resident && !page.rank)) {
        bring_in(step);
        offer(step);
      }
    }
    return std::move(misses_);
  }

 private:
  struct PageState {
    bool born = false;
    bool resident = false;
    std::optional<double> rank;  // Set while it may be evicted. The highest goes first.
  };

  void bring_in(const Step& step) {
    PageState& page = pages_[step.page];
    if (page.resident) {
      return;
    }
    make_room();
    ++resident_;
    page.resident = true;
    if (std::exchange(page.born, true)) {
      const auto [address, space] = history_.birthplaces[step.page];
      misses_.push_back({.address = address,
                         .pages = 1,
                         .microseconds = step.microseconds,
                         .space = space,
                         .kind = TraceRecord::Kind::kFault});
    }
  }

  void make_room() {
    for (; resident_ >= capacity_ && !offers_.empty(); offers_.pop()) {
      const auto [rank, number] = offers_.top();
      if (pages_[number].rank == rank) {  // Or else the offer has been withdrawn.
        pages_[number] = {.born = true};
        --resident_;
        last_victims_rank_ = rank;
      }
    }
  }

  void offer(const Step& step) {
    const double rank = rank_of(step);
    pages_[step.page].rank = rank;
    offers_.emplace(rank, step.page);
  }

  double rank_of(const Step& step) {
    if (policy_ == Policy::kLeastRecent) {
      return -static_cast<double>(&step - history_.steps.data());
    }
    if (policy_ == Policy::kRandom) {
      // Exponential lifetimes have no memory, so every page is as likely as another to go next.
      return last_victims_rank_ - std::exponential_distribution()(random_);
    }
    return step.next_use;
  }

  const History& history_;
  const Policy policy_;
  const uint64_t capacity_;
  std::vector<PageState> pages_;
  uint64_t resident_ = 0;
  std::priority_queue<std::pair<double, History::Page>> offers_;
  double last_victims_rank_ = 0;
  std::mt19937_64 random_;
  std::vector<TraceRecord> misses_;
};

uint64_t count_alone(std::span<const TraceRecord> misses) {
  uint64_t alone = 0;
  for (size_t i = 0; i < misses.size(); ++i) {
    const auto close_by = [&miss = misses[i]](const TraceRecord& other) {
      return other.space == miss.space &&
             std::abs(static_cast<int64_t>(other.address - miss.address)) <= kWidestStride;
    };
    alone +=
        std::ranges::none_of(misses.first(i).last(std::min(i, kRecentMisses)), close_by) ? 1 : 0;
  }
  return alone;
}

Result<int> replay(const ReplayOptions& options) {
  TRY_ASSIGN(const History history, History::read(options.trace));
  std::vector<std::future<std::vector<TraceRecord>>> replays;
  for (const auto& entry : kPolicies) {
    replays.push_back(std::async(std::launch::async, [&] {
      return Memory(history, entry.first, options.memory / kPageSize).replay();
    }));
  }
  std::string json = fmt::format(R"("busy_threads": {})", history.busy_threads);
  TRY_ASSIGN(const PolicyCounts ours, run_policy(options.trace, history, options.memory / kPageSize,
                                                 options.milliseconds * 1ms));
  json += fmt::format(
      R"(, "policy": {{"page_ins": {}, "faults": {}, "wasted": {}, "unseen": {}, "evicted": {}}})",
      ours.page_ins, ours.faults, ours.wasted, ours.unseen, ours.evicted);
  for (size_t i = 0; i < replays.size(); ++i) {
    const char* name = kPolicies[i].second;
    const std::vector<TraceRecord> misses = replays[i].get();
    json += fmt::format(R"(, "{}": {{"page_ins": {}, "alone": {}}})", name, misses.size(),
                        count_alone(misses));
    if (!options.misses.empty()) {
      TRY(write_file(options.misses.string() + name, {reinterpret_cast<const char*>(misses.data()),
                                                      misses.size() * sizeof(TraceRecord)}));
    }
  }
  fmt::print("{{{}}}\n", json);
  return 0;
}

}  // namespace

void add_replay_command(Command program) {
  const auto options = std::make_shared<ReplayOptions>();
  Command command = program.subcommand(
      "replay", "Count a trace's page-ins under the pager's policy, the optimum, LRU and chance");
  command.path("trace", options->trace, "From `spillway run --demand-only --trace`",
               Presence::kRequired);
  command.size("--memory", options->memory, "Room for pages: more than the trace's run had",
               Presence::kRequired);
  command.number("--milliseconds", options->milliseconds,
                 "How long the program takes with enough memory; by default, as long as the trace");
  command.path("--misses", options->misses,
               "Write the page-ins of each but the pager's to this prefix and its name");
  command.on_run([options] { return replay(*options); });
}

}  // namespace spillway::bench
