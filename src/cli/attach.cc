#include <spdlog/spdlog.h>

#include <csignal>

#include "borrower/borrower.h"
#include "cli/commands.h"
#include "pager/guardian.h"
#include "pager/pager.h"

namespace spillway {
namespace {

using pager::Guardian;
using pager::Pager;

struct AttachOptions {
  Path cgroup;
  BorrowerOptions borrower;
};

sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, signal);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

// Returns when the container has ended, or has been let go.
void serve(Pager& pager, const Cgroup& cgroup, const sigset_t& stop_signals) {
  const timespec interval{.tv_nsec = Duration(250ms).count()};
  for (bool inhabited = false; true;) {
    const bool empty = cgroup.processes().empty();
    if (empty && (inhabited || !std::filesystem::exists(cgroup.path()))) {
      spdlog::info("the container has ended");
      return;
    }
    inhabited |= !empty;
    if (::sigtimedwait(&stop_signals, nullptr, &interval) > 0) {
      const Status let_go = pager.let_go();
      if (let_go) {
        spdlog::info("every page is home; letting go");
        return;
      }
      spdlog::error("cannot let go of the container: {}", let_go.error().message);
    }
  }
}

Result<int> attach(AttachOptions options) {
  TRY(Pager::check_host());
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(options.cgroup));
  const auto limit = cgroup.limit();
  if (!limit) {
    return failure("{} has no memory limit; set one first", options.cgroup.string());
  }
  if (std::ranges::count(cgroup.processes(), ::getpid()) > 0) {
    return failure("the pager cannot run inside {}; start it outside", options.cgroup.string());
  }
  TRY_ASSIGN(const Fd claim, cgroup.claim());
  TRY_ASSIGN(const auto loop, EventLoop::create());
  options.borrower.name = std::filesystem::canonical(options.cgroup).filename();
  TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
  const sigset_t stop_signals = block_stop_signals();
  TRY_ASSIGN(const Guardian guardian,
             Guardian::start(cgroup, Guardian::Afterwards::kRestoreCgroup));
  TRY(cgroup.throttle(*limit - *limit / 64));
  {
    Pager pager(cgroup, *limit, *loop, borrower->store());
    spdlog::info("attached to {}, whose limit is {}", options.cgroup.string(), format_size(*limit));
    serve(pager, cgroup, stop_signals);
  }
  cgroup.unthrottle();
  borrower->close();
  return 0;
}

}  // namespace

void add_attach_command(Command program) {
  const auto options = std::make_shared<AttachOptions>();
  Command command = program.subcommand(
      "attach", "Page a running container at its cgroup's limit, until SIGTERM brings it home");
  command.path("--cgroup", options->cgroup, "The container's memory cgroup", Presence::kRequired);
  command.protection(options->borrower.protection);
  command.agent_socket(options->borrower.agent_socket);
  command.on_run([options] { return attach(*options); });
}

}  // namespace spillway
