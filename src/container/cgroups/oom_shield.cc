#include "container/cgroups/oom_shield.h"

#include <set>

#include "base/text.h"
#include "container/procfs.h"

namespace spillway {
namespace {

constexpr int kImmune = -1000;
constexpr int kMostRounds = 64;

std::optional<int> score_of(pid_t process) {
  const auto text = read_file(proc_path(process, "oom_score_adj"));
  return text ? parse_number<int>(text->substr(0, text->find('\n'))) : std::nullopt;
}

void set_score(pid_t process, int score) {
  (void)write_file(proc_path(process, "oom_score_adj"), std::to_string(score));
}

}  // namespace

OomShield::OomShield(const Cgroup& cgroup) : cgroup_(cgroup) {
  extend();
}

// A privileged write also sets the floor to which a process may lower its own score. So every
// process gets one, whatever its score has become.
OomShield::~OomShield() {
  // A child that is forked meanwhile may inherit the immunity of a parent whose score has yet to be
  // put back.
  std::set<pid_t> restored;
  for (int round = 0; round < kMostRounds; ++round) {
    const size_t known = restored.size();
    for (const pid_t process : cgroup_.processes()) {
      if (restored.insert(process).second) {
        set_score(process, std::max(score_of(process).value_or(kImmune), usual_score_of(process)));
      }
    }
    if (restored.size() == known) {
      return;
    }
  }
}

void OomShield::extend() {
  for (const pid_t process : cgroup_.processes()) {
    if (!scores_.contains(process)) {
      const int score = score_of(process).value_or(0);
      // A newcomer has inherited the immunity, or any score that its parent could set under that.
      scores_[process] = raised_ ? std::max(score, usual_score_of(process)) : score;
      set_score(process, kImmune);
    }
  }
  raised_ = true;
}

// An orphan's parent cannot be asked, but the processes of a container seldom differ.
int OomShield::usual_score_of(pid_t process) const {
  auto known = scores_.find(process);
  if (const auto stat = known == scores_.end() ? thread_stat(process) : std::nullopt) {
    known = scores_.find(stat->parent);
  }
  return known != scores_.end() ? known->second : scores_.empty() ? 0 : scores_.begin()->second;
}

}  // namespace spillway
