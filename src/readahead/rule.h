#pragma once

#include <cstdint>

namespace spillway::readahead {

// The record of one way of choosing blocks to read ahead: how much of what it has lately predicted
// was used. All amounts are in pages.
class Rule {
 public:
  enum class Standing : uint8_t {
    kFollowed,
    kOnTrial,  // Its prediction is checked, but nothing is fetched.
    kResting,  // So that its failures do not pile up, and take long to outweigh.
  };

  explicit Rule(uint64_t block_pages);

  Standing standing() const;

  void note_prediction(uint64_t pages);
  // Uses are sampled, so `used` can be more than `pages`.
  void note_outcome(uint64_t pages, uint64_t used);
  void note_time(double epochs);

 private:
  void allow_trials(double pages);

  double block_pages_;
  double open_ = 0;  // Predicted, with no outcome yet.
  double settled_ = 0;
  double used_ = 0;
  double trial_allowance_;
};

}  // namespace spillway::readahead
