#pragma once

#include <array>
#include <cstddef>

namespace spillway::pager {

// Learns how long a thread's runs of consecutive missing pages are, and from that, how many pages
// to fetch at each fault of a run. This is what keeps read-ahead from being wasted.
//
// Whether a fetched page is used cannot be seen, but a fault on the first page that was not fetched
// says that the run went through all of them. Each fetch is thus one observation of the chance that
// a run outlasts each of a few lengths.
class RunLengths {
 public:
  static constexpr size_t kLongest = 512;

  // A run that has outlasted `fetched` pages has faulted again. Returns how many pages it should
  // have had in all after this fault, if one fault costs as much as fetching `fault_cost` pages.
  size_t choose(size_t fetched, float fault_cost);

  // A run had outlasted `before` pages, and was then given `after` in all.
  void observe(size_t before, size_t after, bool outlasted);

 private:
  // The lengths that are told apart. An object of 2^n pages that is not aligned lies on one more.
  static constexpr auto kLengths =
      std::to_array<size_t>({1, 2, 3, 5, 9, 17, 33, 64, 128, 256, kLongest});
  static constexpr size_t kLevels = kLengths.size();

  // The lowest level that is longer.
  static size_t level_above(size_t pages);

  // Of the runs that have outlasted the level below, lately.
  struct Survival {
    float reached = 2;
    float outlasted = 1;

    float chance() const { return outlasted / reached; }
  };

  std::array<Survival, kLevels> levels_{};
  unsigned choices_ = 0;
};

}  // namespace spillway::pager
