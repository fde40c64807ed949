#include "pager/limit/surplus.h"

#include <cmath>
#include <random>
#include <set>

namespace spillway::pager {
namespace {

constexpr uint64_t kPagesToSample = 2048;

// Takes the same addresses in every process, so that it meets all the copies of a page or none.
class SurplusSample {
 public:
  SurplusSample(const Slots& slots, uint64_t resident_pages)
      : slots_(slots), one_in_(std::max<uint64_t>(resident_pages / kPagesToSample, 1)) {}

  void note_pages_out(uintptr_t base, const Region& region) {
    chosen(base, region.out()).for_each([&](size_t page) {
      if (const auto fingerprint = slots_.fingerprint_in(region.slot(page))) {
        counted_.emplace(base + page * kPageSize, *fingerprint);
      }
    });
  }

  void look_at_resident_pages(uintptr_t base, const MemoryView& view) {
    PageSet resident;
    view.scan(region_range(base), [&](Range run, Residence residence) {
      resident |= residence == Residence::kZeroPage ? PageSet() : PageSet::within(base, run);
    });
    // The cgroup counts these only once as it is.
    view.find_shared(region_range(base),
                     [&](uintptr_t page) { resident.remove(index_in_region(page)); });
    unshared_pages_ += resident.size();
    chosen(base, resident).for_each([&](size_t page) {
      const Range range = Range::of_pages(base + page * kPageSize, 1);
      if (view.peek(std::array{range}, data_.data())) {
        ++seen_;
        surplus_ += is_all_zeros(data_.data()) ||
                            !counted_.emplace(range.start, fingerprint_of(data_.data())).second
                        ? 1
                        : 0;
      }
    });
  }

  // A hole reads as zeros too, but takes no memory.
  void look_at_shared_pages(uintptr_t base, const PageSet& resident, const Fd& file) {
    unshared_pages_ += resident.size();
    chosen(base, resident).for_each([&](size_t page) {
      const auto offset = static_cast<off_t>(base - SharedObject::kOrigin + page * kPageSize);
      ++seen_;
      surplus_ += read_at(file, data_.data(), kPageSize, offset) == kPageSize &&
                          is_all_zeros(data_.data()) &&
                          ::lseek(file.get(), offset, SEEK_DATA) == offset
                      ? 1
                      : 0;
    });
  }

  // With three standard deviations to spare.
  uint64_t bytes() const {
    const auto surplus = static_cast<double>(surplus_);
    const double share = std::min(
        (surplus + 3 * std::sqrt(surplus)) / std::max(static_cast<double>(seen_), 1.0), 1.0);
    return static_cast<uint64_t>(share * static_cast<double>(unshared_pages_)) * kPageSize;
  }

 private:
  PageSet chosen(uintptr_t base, const PageSet& pages) const {
    PageSet some;
    std::minstd_rand random(seed_ + base / kRegionBytes);
    random.discard(2);
    for (size_t page = 0; page < kRegionPages && !pages.empty(); ++page) {
      if (random() % one_in_ == 0) {
        some.add(page);
      }
    }
    return some & pages;
  }

  const Slots& slots_;
  const uint64_t one_in_;
  const uint64_t seed_ = monotonic_now().time_since_epoch().count();
  std::set<std::pair<uintptr_t, Fingerprint>> counted_;
  alignas(64) std::array<std::byte, kPageSize> data_{};
  uint64_t unshared_pages_ = 0;
  uint64_t seen_ = 0;
  uint64_t surplus_ = 0;
};

uint64_t surplus_in(const SharedObjects& shared, const Slots& slots) {
  std::map<SharedObjects::Pointer, std::map<uintptr_t, PageSet>> resident;
  uint64_t resident_pages = 0;
  for (const SharedObjects::Pointer& object : shared.all()) {
    object->for_each(object->positions(), [&](uintptr_t base, const Region& region) {
      if (!region.resident().empty()) {
        resident_pages += region.resident().size();
        resident[object][base] = region.resident();
      }
    });
  }
  SurplusSample sample(slots, resident_pages);
  for (const auto& [object, regions] : resident) {
    const SharedObject::Detector detector = object->detector();
    if (const Result<Fd> file = detector ? detector->open() : failure("no process maps it")) {
      for (const auto& [base, pages] : regions) {
        sample.look_at_shared_pages(base, pages, *file);
      }
    }
  }
  return sample.bytes();
}

}  // namespace

uint64_t surplus_resident_bytes(const SpaceRegistry& registry, const SharedObjects& shared) {
  const std::vector<SpaceRegistry::Pointer> spaces = registry.all();
  std::vector<std::vector<uintptr_t>> inhabited(spaces.size());
  std::set<uintptr_t> inhabited_in_any;
  uint64_t resident_pages = 0;
  for (size_t i = 0; i < spaces.size(); ++i) {
    spaces[i]->for_each_region([&](uintptr_t base, const Region& region) {
      if (!region.resident().empty()) {
        resident_pages += region.resident().size();
        inhabited[i].push_back(base);
        inhabited_in_any.insert(base);
      }
    });
  }
  SurplusSample sample(registry.slots(), resident_pages);
  for (const SpaceRegistry::Pointer& space : spaces) {
    space->for_each_region([&](uintptr_t base, const Region& region) {
      if (spaces.size() > 1 && inhabited_in_any.contains(base)) {
        sample.note_pages_out(base, region);
      }
    });
  }
  for (size_t i = 0; i < spaces.size(); ++i) {
    if (const auto view = spaces[i]->process().lasting_view()) {
      for (const uintptr_t base : inhabited[i]) {
        sample.look_at_resident_pages(base, *view);
      }
    }
  }
  return sample.bytes() + surplus_in(shared, registry.slots());
}

}  // namespace spillway::pager
