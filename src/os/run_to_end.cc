#include "os/run_to_end.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "os/file.h"
#include "os/spawn.h"

namespace spillway {
namespace {

Status run_with_output(const std::vector<std::string>& words, const Fd& output) {
  TRY_ASSIGN(const pid_t pid, spawn_independent(words, output));
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0)) < 0) {
    return errno_failure("wait for {}", words.front());
  }
  return status == 0 ? Status() : failure("`{}` has failed", fmt::join(words, " "));
}

}  // namespace

Status run_to_end(const std::vector<std::string>& words) {
  TRY_ASSIGN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  return run_with_output(words, nowhere);
}

Result<std::string> output_of(const std::vector<std::string>& words) {
  const Fd output(::memfd_create("output", MFD_CLOEXEC));
  if (!output) {
    return errno_failure("make a file for the output of {}", words.front());
  }
  TRY(run_with_output(words, output));
  return read_file(fmt::format("/proc/self/fd/{}", output.get()));
}

}  // namespace spillway
