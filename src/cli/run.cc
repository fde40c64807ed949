#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/removed_pager.h"
#include "cli/commands.h"
#include "cli/paging.h"
#include "engine/running.h"
#include "os/log.h"

namespace spillway {
namespace {

using engine::RunOptions;

constexpr uint64_t kSmallestLimit = engine::Sizes::kSmallestResident;

// Our caller should see what it would have seen of the command itself.
int end_like(int wait_status) {
  if (!WIFSIGNALED(wait_status)) {
    return WEXITSTATUS(wait_status);
  }
  const int signal = WTERMSIG(wait_status);
  finish_logging();
  ::prctl(PR_SET_DUMPABLE, 0);
  std::signal(signal, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  ::raise(signal);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  return 128 + signal;
}

Result<int> run_job(RunOptions options) {
  if (options.memory < kSmallestLimit) {
    return failure("--memory must be at least {}", format_size(kSmallestLimit));
  }
  if (options.total != 0 && options.total < options.memory) {
    return failure("--total includes --memory, so it cannot be less");
  }
  options.total = round_down(options.total, kPageSize);  // As the kernel does with a limit.
  if (options.borrower.name.empty()) {
    options.borrower.name = Path(options.command.front()).filename();
  }
  TRY_ASSIGN(const int wait_status, engine::run(options));
  return end_like(wait_status);
}

}  // namespace

void add_run_command(Command program) {
  const auto options = std::make_shared<RunOptions>();
  Command command = program.subcommand(
      "run", "Run a command under a memory limit, with its coldest pages on other hosts");
  command.size("--memory", options->memory,
               "The most to keep resident, for the command and all its children",
               Presence::kRequired);
  command.size("--total", options->total,
               "The limit that the command sees, and the most that it may use here and elsewhere "
               "together; past it, it is killed (default: none)");
  add_paging_options(command, options->borrower, "the command's");
  command.path("--report", options->report, "Write faults, waits, bytes and costs here, as JSON");
  command.refuse({"--trace", "--demand-only"}, kPagerWasRemoved);
  command.rest("command", options->command, "The command and its arguments, after --");
  command.on_run([options] { return run_job(*options); });
}

}  // namespace spillway
