#include "policy/eviction/fault_pattern.h"

#include <utility>

namespace spillway::policy {
namespace {

constexpr double kBusyFaultsPerSecond = 20000;
// A vote is taken after this many of either, and three in a row change the verdict.
constexpr uint64_t kMajorFaultsPerVote = 1000;
constexpr uint64_t kPagesPerVote = 32000;
constexpr int kVotesToChange = 3;
// Pages that come in for each major fault.
constexpr uint64_t kSparseUnder = 3;
constexpr uint64_t kDenseFrom = 12;

}  // namespace

void FaultPattern::follow(const Counts& counts, double seconds_since_last) {
  const uint64_t faults = counts.faults - std::exchange(faults_, counts.faults);
  faults_per_second_ = (faults_per_second_ + static_cast<double>(faults) / seconds_since_last) / 2;
  const uint64_t pages = counts.pages_in - judged_.pages_in;
  const uint64_t major_faults = counts.major_faults - judged_.major_faults;
  if (counts.pages_in == 0) {  // Those were faults on files.
    judged_ = counts;
  } else if (major_faults >= kMajorFaultsPerVote || pages >= kPagesPerVote) {
    judged_ = counts;
    const bool looks_sparse = pages < major_faults * (is_sparse_ ? kDenseFrom : kSparseUnder);
    votes_for_change_ = looks_sparse == is_sparse_ ? 0 : votes_for_change_ + 1;
    if (votes_for_change_ == kVotesToChange) {
      votes_for_change_ = 0;
      is_sparse_ = looks_sparse;
    }
  }
}

bool FaultPattern::is_busy() const {
  return faults_per_second_ > kBusyFaultsPerSecond;
}

}  // namespace spillway::policy
