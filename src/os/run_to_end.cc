#include "os/run_to_end.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>

#include "os/file.h"
#include "os/spawn.h"

namespace spillway {

Status run_to_end(const std::vector<std::string>& words) {
  TRY_ASSIGN(const Fd output, open_file("/dev/null", O_WRONLY));
  TRY_ASSIGN(const pid_t pid, spawn_independent(words, output));
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0)) < 0) {
    return errno_failure("wait for {}", words.front());
  }
  return status == 0 ? Status() : failure("`{}` has failed", fmt::join(words, " "));
}

}  // namespace spillway
