#include "container/cgroups/oom_shield.h"

#include <utility>

#include "base/text.h"
#include "container/procfs.h"

namespace spillway {
namespace {

constexpr int kImmune = -1000;
constexpr int kMostRounds = 64;
constexpr Duration kWatchForHeirs = 1s;
constexpr Duration kLookForHeirsEvery = 4ms;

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

OomShield::~OomShield() {
  if (raised_) {
    lower(monotonic_now());
  }
}

void OomShield::extend() {
  const bool was_raised = std::exchange(raised_, true);
  const bool is_first = scores_.empty();
  std::set<pid_t> covered;
  for (const pid_t process : cgroup_.processes()) {
    if (!was_raised || !scores_.contains(process)) {
      const int score = score_of(process).value_or(0);
      // A newcomer has inherited the immunity, or any score that its parent could set under that.
      const bool is_its_own = is_first || restored_.contains(process);
      scores_[process] = is_its_own ? score : std::max(score, usual_score_of(process));
      covered.insert(process);
    }
  }
  // Only now, since the kernel copies a score to every process that has the same memory.
  for (const pid_t process : covered) {
    set_score(process, kImmune);
  }
  if (!was_raised) {
    std::erase_if(scores_, [&](const auto& entry) { return !covered.contains(entry.first); });
    restored_.clear();
  }
}

// A child that is forked meanwhile may inherit the immunity of a parent whose score has yet to be
// put back. If its fork is still under way, no list shows it yet.
void OomShield::lower(Instant now) {
  if (std::exchange(raised_, false)) {
    for (int round = 0; round < kMostRounds && restore_newcomers(now); ++round) {
    }
    watch_until_ = now + kWatchForHeirs;
  } else if (now < watch_until_ && now >= next_look_at_) {
    next_look_at_ = now + kLookForHeirsEvery;
    restore_newcomers(now);
  }
}

// A privileged write also sets the floor to which a process may lower its own score. So every
// process gets one, whatever its score has become. False if there was none.
bool OomShield::restore_newcomers(Instant now) {
  const size_t known = restored_.size();
  for (const pid_t process : cgroup_.processes()) {
    if (restored_.insert(process).second) {
      const int usual = usual_score_of(process);
      const int score = score_of(process).value_or(usual);
      set_score(process, std::max(score, usual));
      if (score < usual) {
        watch_until_ = now + kWatchForHeirs;
      }
    }
  }
  return restored_.size() > known;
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
