#pragma once

#include <list>
#include <vector>

#include "os/system_environment.h"

namespace spillway {

// Lets a command call thousands of donors, a bounded number at a time. For each job it makes a
// Caller(environment, job, arguments...), and blocks until every one says that it has finished().
template <typename Caller, typename Job>
Status call_each(std::vector<Job>& jobs, const auto&... arguments) {
  constexpr size_t kMostAtOnce = 256;
  constexpr Duration kLongestTurn = 100ms;
  TRY_ASSIGN(const auto loop, EventLoop::create());
  TRY_ASSIGN(const auto system, SystemEnvironment::create(*loop, {}));
  std::list<Caller> under_way;
  for (auto next = jobs.begin(); next != jobs.end() || !under_way.empty();) {
    while (next != jobs.end() && under_way.size() < kMostAtOnce) {
      under_way.emplace_back(system->environment(), *next++, arguments...);
    }
    loop->turn(kLongestTurn);
    under_way.remove_if([](const Caller& caller) { return caller.finished(); });
  }
  return {};
}

}  // namespace spillway
