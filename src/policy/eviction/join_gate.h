#pragma once

#include <memory>
#include <string>

#include "base/clock.h"
#include "base/result.h"
#include "policy/advice_queue.h"

// Whether anything on this host may be joined into huge pages.
namespace spillway::policy {

// Fails where the operator has turned huge pages off, which MADV_COLLAPSE itself ignores.
Status check_huge_page_settings();

// Both that, and a test of the kernel. Some kernels from 6.6 on forget that a huge page was written
// to when its protection changes. If it had been given back with MADV_FREE before, they then drop
// it, and it reads as zeros. The test takes 2 MiB of this process for a moment, which are not
// locked, and is not run again once it has had a result.
Status check_joins();

// Keeps the verdict of check_joins() at hand for a thread that must not wait.
class JoinGate {
 public:
  explicit JoinGate(AdviceQueue& checks);

  // False until a check has passed. It logs each change of verdict.
  bool is_open(Instant now);

 private:
  struct Verdict;

  AdviceQueue& checks_;
  const std::shared_ptr<Verdict> verdict_;  // A check may outlive this object.
  Instant next_check_{};
  std::string logged_;
};

}  // namespace spillway::policy
