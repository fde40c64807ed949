#include "adviser/shield_note.h"

#include <linux/limits.h>
#include <linux/oom.h>
#include <sys/xattr.h>

#include "adviser/settings.h"
#include "container/procfs.h"

namespace spillway::adviser {
namespace {

// Pairs of ints: a process, and its oom_score_adj.
constexpr const char* kScoresAttribute = "trusted.spillway.scores";

struct NotedScore {
  pid_t process;
  int score;
};

constexpr size_t kMostNotedScores = XATTR_SIZE_MAX / sizeof(NotedScore);

}  // namespace

int oom_score_of(pid_t process) {
  const std::string text = read_setting(proc_path(process, "oom_score_adj"));
  return static_cast<int>(std::strtol(text.c_str(), nullptr, 10));
}

void note_oom_scores(const Cgroup& cgroup) {
  std::vector<NotedScore> scores;
  for (const pid_t process : cgroup.processes()) {
    scores.push_back({process, oom_score_of(process)});
  }
  ::setxattr(cgroup.folder().c_str(), kScoresAttribute, scores.data(),
             std::min(scores.size(), kMostNotedScores) * sizeof(NotedScore), 0);
}

void forget_oom_scores(const Cgroup& cgroup) {
  ::removexattr(cgroup.folder().c_str(), kScoresAttribute);
}

// One that has come since gets the first one's: the processes of a container seldom differ.
void restore_noted_oom_scores(const Cgroup& cgroup) {
  std::vector<NotedScore> scores(kMostNotedScores);
  const ssize_t length =
      ::getxattr(cgroup.folder().c_str(), kScoresAttribute, scores.data(), XATTR_SIZE_MAX);
  if (length <= 0) {
    return;
  }
  scores.resize(length / sizeof(NotedScore));
  for (const pid_t process : cgroup.processes()) {
    const auto noted = std::ranges::find(scores, process, &NotedScore::process);
    if (!scores.empty() && oom_score_of(process) == OOM_SCORE_ADJ_MIN) {
      (void)write_file(proc_path(process, "oom_score_adj"),
                       std::to_string((noted == scores.end() ? scores.front() : *noted).score));
    }
  }
  forget_oom_scores(cgroup);
}

}  // namespace spillway::adviser
