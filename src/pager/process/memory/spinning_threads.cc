#include "pager/process/memory/spinning_threads.h"

#include "container/procfs.h"

namespace spillway {
namespace {

constexpr int kFaultsInAFlood = 1000;
constexpr int kRepeatsOfASpinner = 3;

}  // namespace

SpinningThreads::~SpinningThreads() {
  for (const auto& [thread, masks] : confined_) {
    // Another thread may have set it meanwhile.
    if (cpu_set_t now;
        ::sched_getaffinity(thread, sizeof now, &now) == 0 && CPU_EQUAL(&now, &masks.now)) {
      ::sched_setaffinity(thread, sizeof masks.before, &masks.before);
    }
  }
}

void SpinningThreads::note_fault(pid_t inner_id) {
  if (faults_ < kFaultsInAFlood) {
    ++faults_;
    return;
  }
  if (++repeats_[inner_id] != kRepeatsOfASpinner) {
    return;
  }
  if (!outer_ids_.contains(inner_id)) {
    for (const pid_t process : list_processes_()) {
      for (const pid_t thread : threads_of(process)) {
        outer_ids_[inner_id_of(thread).value_or(0)] = thread;
      }
    }
  }
  if (const auto outer = outer_ids_.find(inner_id); outer != outer_ids_.end()) {
    confine(outer->second);
  }
}

void SpinningThreads::confine(pid_t thread) {
  Confined masks{};
  if (::sched_getaffinity(thread, sizeof masks.before, &masks.before) < 0) {
    return;
  }
  int last = CPU_SETSIZE - 1;
  while (last > 0 && !CPU_ISSET(last, &masks.before)) {
    --last;
  }
  CPU_SET(last, &masks.now);
  if (::sched_setaffinity(thread, sizeof masks.now, &masks.now) == 0) {
    confined_.emplace(thread, masks);
  }
}

}  // namespace spillway
