#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/removed_pager.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/paging.h"
#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"
#include "engine/running.h"
#include "os/log.h"
#include "os/spawn.h"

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

// systemd moves this very process. A command line that it was given to run, it might rewrite.
Status move_to_own_scope() {
  constexpr Duration kScopePatience = 90s;
  const std::string scope = fmt::format("spillway-run-{}.scope", unique_name_of(::getpid()));
  const std::string call = fmt::format(
      "/usr/bin/busctl call org.freedesktop.systemd1 /org/freedesktop/systemd1 "
      "org.freedesktop.systemd1.Manager StartTransientUnit ssa(sv)a(sa(sv)) {} fail 4 PIDs au 1 {} "
      "Slice s spillway.slice Delegate b true CollectMode s inactive-or-failed 0",
      scope, ::getpid());
  const std::vector<std::string_view> words = split(call, ' ');
  TRY_ASSIGN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  TRY_ASSIGN(const pid_t caller, spawn_independent({words.begin(), words.end()}, nowhere));
  int status = 0;  // It stays so if our caller ignores SIGCHLD.
  ::waitpid(caller, &status, 0);
  for (const Instant deadline = monotonic_now() + kScopePatience;
       Cgroup::path_of(::getpid()).value_or(Path()).filename() != scope;
       std::this_thread::sleep_for(2ms)) {
    if (status != 0 || monotonic_now() > deadline) {
      return failure("this session may not swap, and systemd has not started {} for the job",
                     scope);
    }
  }
  return {};
}

// A packaged host closes its login sessions to swap. So from one that has no limit to escape, this
// command moves to a scope of its own.
Status leave_closed_session() {
  const Path own = Cgroup::path_of(::getpid()).value_or(Path());
  const Path sessions = root_of_cgroups("memory") / "user.slice";
  if (read_setting(sessions / kSwapMax) != "0" ||
      !own.native().starts_with((sessions / "").native())) {
    return {};
  }
  for (Path above = own; above != sessions.parent_path(); above = above.parent_path()) {
    if (read_limit(above / kMemoryMax) != Cgroup::kUnlimited) {
      return {};
    }
  }
  return move_to_own_scope();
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
  TRY(leave_closed_session());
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
