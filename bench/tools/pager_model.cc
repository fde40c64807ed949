#include "pager_model.h"

#include <map>

#include "pager/policy/ranking.h"
#include "pager/spaces/thread_policies.h"

namespace spillway::bench {
namespace {

using pager::Fetch, pager::FetchPolicy, pager::Heat, pager::PageSet, pager::Ranking;
using pager::index_in_region, pager::region_of, pager::TraceRecord;

// What paging adds to a thread's time.
constexpr Duration kModelRoundTrip = 60us;
constexpr Duration kModelTimePerPage = 2us;

// These follow MemoryBudget, Victims and Evictor.
constexpr uint64_t kEvictedAtOnce = 4 * kMiB / kPageSize;
constexpr uint64_t kPlentyOfRoom = 20 * kMiB / kPageSize;
constexpr Duration kRankingLifetime = 30ms;
constexpr Duration kPauseWithoutVictims = 500us;
constexpr size_t kFaultsPerSample = 32;
constexpr size_t kEvictedPagesPerFault = 8;
constexpr size_t kMostSamplesAtOnce = 64;

struct ModelRegion {
  Heat heat;
  PageSet resident;
  PageSet out;
  PageSet clean;      // Resident since a page-in. A trace shows no writes.
  PageSet unused;     // Read ahead, and not used since.
  PageSet traced_in;  // The traced run has these in memory, so their uses do not show.
};
constexpr std::array kPageStates{&ModelRegion::resident, &ModelRegion::out, &ModelRegion::clean,
                                 &ModelRegion::unused, &ModelRegion::traced_in};

struct ModelSpace final : pager::PageView {
  PageSet missing(uintptr_t base) override {
    const auto found = regions.find(base);
    return found == regions.end() ? PageSet() : found->second.out;
  }
  void update_heat(uintptr_t base, const std::function<void(Heat&)>& update) override {
    if (const auto found = regions.find(base); found != regions.end()) {
      update(found->second.heat);
    }
  }

  std::map<uintptr_t, ModelRegion> regions;
  pager::ThreadPolicies policies;
  // During an mremap: each page's offset, with each of the states that it has.
  std::vector<std::pair<uint64_t, PageSet ModelRegion::*>> moving;
};

// Stands in for the pager's mechanism. Pages come and go at once, and any page can be evicted.
class PagerModel {
 public:
  PagerModel(uint64_t capacity, double time_scale, size_t threads)
      : capacity_(capacity), time_scale_(time_scale), threads_(std::max<int64_t>(threads, 1)) {}

  void take(const TraceRecord& record) {
    const uint32_t elapsed = record.microseconds - std::exchange(traced_at_, record.microseconds);
    now_ += std::chrono::duration_cast<Duration>(elapsed * time_scale_ * 1us);
    ModelSpace& space = spaces_[record.space];
    switch (record.kind) {
      case TraceRecord::Kind::kFirstTouch:
      case TraceRecord::Kind::kFault:
        use(space, record);
        break;
      case TraceRecord::Kind::kEvicted:
        note_traced_eviction(space, Range::of_pages(record.address, record.pages));
        break;
      case TraceRecord::Kind::kFreed:
      case TraceRecord::Kind::kMovedFrom:
        remove(space, record);
        break;
      case TraceRecord::Kind::kMovedTo:
        remove(space, record);
        finish_move(space, record.address);
        break;
      case TraceRecord::Kind::kPagedIn:
        break;
    }
    if (resident_ > capacity_) {
      make_room();
    }
  }

  PolicyCounts finish() && {
    for (const auto& [number, space] : spaces_) {
      for (const auto& [base, region] : space.regions) {
        counts_.wasted += region.unused.size();
      }
    }
    return counts_;
  }

 private:
  ModelRegion& region_at(ModelSpace& space, uintptr_t address) {
    const uintptr_t base = region_of(address);
    const auto found = space.regions.find(base);
    return found != space.regions.end()
               ? found->second
               : space.regions.emplace(base, ModelRegion{Heat(base, now_)}).first->second;
  }

  void use(ModelSpace& space, const TraceRecord& record) {
    ModelRegion& region = region_at(space, record.address);
    const size_t page = index_in_region(record.address);
    region.traced_in.add(page);
    if (region.out.has(page) && record.kind == TraceRecord::Kind::kFault) {
      region.heat.note_fault(page, now_);
      fault(space, record);
    } else if (!region.resident.has(page)) {
      region.out.remove(page);  // It held only zeros.
      region.resident.add(page);
      ++resident_;
      region.heat.note_expected(now_);
      region.heat.note_refilled();
    }
    region.unused.remove(page);
  }

  void fault(ModelSpace& space, const TraceRecord& record) {
    const bool plentiful = resident_ + kPlentyOfRoom < capacity_;
    const FetchPolicy::Conditions conditions{
        .return_rate = plentiful ? 0 : stats_.return_rate(),
        .round_trip = kModelRoundTrip,
        .largest_window =
            std::clamp<size_t>(capacity_ / 128, pager::kMaxFaultPages, pager::kRegionPages),
        .pages_out = pages_out_,
        .faults_per_evicted_page = plentiful ? 0 : stats_.faults_per_evicted_page()};
    const Fetch fetch = space.policies.choose(record.thread, {record.address, true, false, now_},
                                              conditions, space);
    ++counts_.faults;
    random_faults_ += fetch.random ? 1 : 0;
    now_ += kModelRoundTrip / threads_;
    bring_in(region_at(space, record.address), PageSet::only(index_in_region(record.address)));
    for (const Fetch::Part& part : fetch.parts) {
      if (const PageSet pages = part.pages & space.missing(part.base); !pages.empty()) {
        ModelRegion& region = region_at(space, part.base);
        bring_in(region, pages);
        region.unused |= pages - region.traced_in;
        counts_.unseen += (pages & region.traced_in).size();
      }
    }
  }

  void bring_in(ModelRegion& region, const PageSet& pages) {
    region.out -= pages;
    region.resident |= pages;
    region.clean |= pages;
    region.heat.note_expected(now_);
    region.heat.note_arrived(pages.size(), region.out, now_);
    resident_ += pages.size();
    counts_.page_ins += pages.size();
    now_ += kModelTimePerPage * static_cast<int64_t>(pages.size()) / threads_;
  }

  // Pages from before the pager attached are first heard of in this way.
  void note_traced_eviction(ModelSpace& space, Range range) {
    ModelRegion& region = region_at(space, range.start);
    const PageSet pages = PageSet::within(region_of(range.start), range);
    const PageSet unknown = pages - region.resident - region.out;
    region.traced_in -= pages;
    region.resident |= unknown;
    resident_ += unknown.size();
  }

  void remove(ModelSpace& space, const TraceRecord& record) {
    const Range range = Range::of_pages(record.address, record.pages);
    for (auto next = space.regions.lower_bound(region_of(range.start));
         next != space.regions.end() && next->first < range.end; ++next) {
      ModelRegion& region = next->second;
      const PageSet pages = PageSet::within(next->first, range);
      const bool moved = record.kind == TraceRecord::Kind::kMovedFrom;
      if (!moved) {
        resident_ -= (region.resident & pages).size();
        counts_.wasted += (region.unused & pages).size();
      }
      for (const auto state : kPageStates) {
        (moved ? region.*state & pages : PageSet()).for_each([&](size_t page) {
          space.moving.emplace_back(next->first + page * kPageSize - range.start, state);
        });
        region.*state -= pages;
      }
    }
  }

  void finish_move(ModelSpace& space, uintptr_t to) {
    for (const auto& [offset, state] : std::exchange(space.moving, {})) {
      (region_at(space, to + offset).*state).add(index_in_region(to + offset));
    }
  }

  void make_room() {
    while (resident_ > minus_or_zero(capacity_, kEvictedAtOnce)) {
      if (victims_.empty() || now_ > ranked_at_ + kRankingLifetime) {
        rank();
      }
      if (victims_.empty()) {
        now_ += kPauseWithoutVictims;
        continue;
      }
      random_faults_ += evict(victims_.back()) / kEvictedPagesPerFault;
      victims_.pop_back();
    }
    for (const Ranking::Candidate& candidate : std::exchange(to_sample_, {})) {
      random_faults_ += evict(candidate) / kEvictedPagesPerFault;
      random_faults_ -= kFaultsPerSample;
    }
  }

  void rank() {
    Ranking ranking(stats_, spaces_.size(), false, now_);
    for (auto& [number, space] : spaces_) {
      for (auto& [base, region] : space.regions) {
        ranking.consider({number, base}, region.heat,
                         {region.resident.size(), region.clean.size(), region.out.size()});
      }
    }
    victims_ = ranking.victims();
    random_faults_ = std::min(random_faults_, kMostSamplesAtOnce * kFaultsPerSample);
    to_sample_ = ranking.to_sample(random_faults_ / kFaultsPerSample);
    pages_out_ = ranking.pages_out();
    ranked_at_ = now_;
  }

  size_t evict(const Ranking::Candidate& victim) {
    ModelSpace& space = spaces_[victim.process];
    ModelRegion& region = region_at(space, victim.base);
    const PageSet idle = region.resident - space.policies.being_walked(victim.base, now_);
    const PageSet pages = victim.extent == pager::Extent::kSample
                              ? region.heat.sample(idle, region.out, now_)
                              : region.heat.evict(idle, region.out, now_);
    counts_.wasted += (region.unused & pages).size();
    counts_.evicted += pages.size();
    resident_ -= pages.size();
    region.resident -= pages;
    region.clean -= pages;
    region.unused -= pages;
    region.out |= pages;
    return pages.size();
  }

  const uint64_t capacity_;
  const double time_scale_;
  const int64_t threads_;
  Instant now_{1h};  // The policy takes zero for "never".
  uint32_t traced_at_ = 0;
  std::map<uint32_t, ModelSpace> spaces_;
  uint64_t resident_ = 0;
  pager::EvictionStats stats_;
  std::vector<Ranking::Candidate> victims_;
  std::vector<Ranking::Candidate> to_sample_;
  Instant ranked_at_{};
  uint64_t pages_out_ = 0;  // At the last ranking.
  size_t random_faults_ = 0;
  PolicyCounts counts_;
};

}  // namespace

Result<PolicyCounts> run_policy(const Path& trace, const History& history, uint64_t capacity,
                                Duration unconstrained) {
  const Duration traced = history.steps.empty() ? 0us : history.steps.back().microseconds * 1us;
  const bool scaled = unconstrained > 0s && traced > 0s;
  PagerModel model(capacity, scaled ? to_seconds(unconstrained) / to_seconds(traced) : 1,
                   history.busy_threads);
  TRY(for_each_record(trace, [&](const TraceRecord& record) { model.take(record); }));
  return std::move(model).finish();
}

}  // namespace spillway::bench
