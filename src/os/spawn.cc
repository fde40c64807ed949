#include "os/spawn.h"

#include <fcntl.h>
#include <spawn.h>

#include <algorithm>
#include <csignal>

namespace spillway {

std::vector<char*> to_argv(const std::vector<std::string>& words) {
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(),
                         [](const std::string& word) { return const_cast<char*>(word.c_str()); });
  return argv;
}

Result<pid_t> spawn_independent(const std::vector<std::string>& words, const Fd& output,
                                std::span<const Fd> passed) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  // By way of numbers above them all, or one could be overwritten before its own turn.
  const int count = static_cast<int>(passed.size());
  int spare = kFirstPassedDescriptor + count;
  for (const Fd& descriptor : passed) {
    spare = std::max(spare, descriptor.get() + 1);
  }
  for (int i = 0; i < count; ++i) {
    posix_spawn_file_actions_adddup2(&files, passed[i].get(), spare + i);
  }
  for (int i = 0; i < count; ++i) {
    posix_spawn_file_actions_adddup2(&files, spare + i, kFirstPassedDescriptor + i);
  }
  posix_spawn_file_actions_addclosefrom_np(&files, kFirstPassedDescriptor + count);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const std::vector<char*> argv = to_argv(words);
  const int problem = posix_spawn(&pid, argv.front(), &files, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (problem != 0) {
    return error_from_errno(problem, fmt::format("start {}", words.front()));
  }
  return pid;
}

}  // namespace spillway
