#include "container/cgroups/oom_shield.h"

#include "container/procfs.h"

namespace spillway {
namespace {

constexpr std::string_view kImmune = "-1000\n";

Path score_file(pid_t process) {
  return proc_path(process, "oom_score_adj");
}

}  // namespace

OomShield::OomShield(const Cgroup& cgroup) : cgroup_(cgroup) {
  extend();
}

OomShield::~OomShield() {
  // A child that is forked meanwhile may inherit the immunity of a parent whose score has yet to be
  // put back.
  for (int round = 0; round < 2; ++round) {
    for (const pid_t process : cgroup_.processes()) {
      if (read_file(score_file(process)).value_or("") == kImmune) {
        (void)write_file(score_file(process), usual_score_of(process));
      }
    }
  }
}

void OomShield::extend() {
  for (const pid_t process : cgroup_.processes()) {
    if (!scores_.contains(process)) {
      const std::string score = read_file(score_file(process)).value_or("0");
      scores_[process] = score == kImmune && raised_ ? usual_score_of(process) : score;
      (void)write_file(score_file(process), kImmune);
    }
  }
  raised_ = true;
}

// An orphan's parent cannot be asked, but the processes of a container seldom differ.
std::string OomShield::usual_score_of(pid_t process) const {
  auto known = scores_.find(process);
  if (const auto stat = known == scores_.end() ? thread_stat(process) : std::nullopt) {
    known = scores_.find(stat->parent);
  }
  return known != scores_.end() ? known->second : scores_.empty() ? "0" : scores_.begin()->second;
}

}  // namespace spillway
