#pragma once

#include <cstdint>

namespace spillway::policy {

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
  // Uses are sampled, so they can come to more than the prediction has left.
  void note_use(uint64_t used, uint64_t left);
  void note_end(uint64_t used, uint64_t left);
  void note_time(double epochs);

 private:
  void score(uint64_t pages, uint64_t used);
  void allow_trials(double pages);

  double block_pages_;
  // Of the predictions that have not ended:
  uint64_t open_used_ = 0;
  uint64_t open_unused_ = 0;
  // Of the latest pages to have been used or given up:
  double settled_ = 0;
  double used_ = 0;
  double trial_allowance_;
};

}  // namespace spillway::policy
