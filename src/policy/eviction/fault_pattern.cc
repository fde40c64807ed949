#include "policy/eviction/fault_pattern.h"

namespace spillway::policy {
namespace {

// A vote is taken after this many of either, and three in a row change the verdict.
constexpr uint64_t kMajorFaultsPerVote = 1000;
constexpr uint64_t kPagesPerVote = 32000;
constexpr int kVotesToChange = 3;
// Pages that come in for each major fault.
constexpr uint64_t kSparseUnder = 3;
constexpr uint64_t kDenseFrom = 12;

}  // namespace

void FaultPattern::follow(const Counts& counts) {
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

}  // namespace spillway::policy
