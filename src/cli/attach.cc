#include <spdlog/spdlog.h>

#include "base/removed_pager.h"
#include "cli/commands.h"
#include "cli/paging.h"
#include "engine/attaching.h"

namespace spillway {
namespace {

// What --announce prints on success.
constexpr std::string_view kAttachedAnnouncement = "attached";

struct AttachArguments : engine::AttachOptions {
  bool announce = false;
};

// Says on stdout, once, how the start has gone, to a parent that may no longer be listening.
void announce(AttachArguments& options, std::string_view outcome) {
  if (std::exchange(options.announce, false)) {
    const std::string line = fmt::format("{}\n", outcome);
    (void)!::write(STDOUT_FILENO, line.data(), line.size());
  }
}

Result<int> attach(AttachArguments& options) {
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(options.cgroup));
  TRY(engine::limit_of(cgroup));
  std::string& name = options.borrower.name;
  name = engine::container_name(name, {}, options.cgroup);
  // Several may share a log, so each signs its lines.
  spdlog::set_default_logger(spdlog::default_logger()->clone(fmt::format("spillway[{}]", name)));
  TRY(engine::attach(options, [&] { announce(options, kAttachedAnnouncement); }));
  return 0;
}

}  // namespace

void add_attach_command(Command program) {
  const auto options = std::make_shared<AttachArguments>();
  Command command = program.subcommand(
      "attach",
      "Page a running container at its cgroup's limit, until SIGTERM brings its pages back");
  command.path("--cgroup", options->cgroup, "The container's memory cgroup", Presence::kRequired);
  command.size("--memory", options->sizes.resident,
               "The most to keep resident, under the cgroup's limit (cgroup v2 only)");
  command.size("--total", options->sizes.total,
               "Give it swap enough to use this much, here and elsewhere together");
  command.number("--total-multiple", options->sizes.total_multiple,
                 "The same, as a multiple of the cgroup's limit");
  add_paging_options(command, options->borrower, "the cgroup's");
  command.refuse({"--first-process"}, kPagerWasRemoved);
  command.refuse({"--bundle"}, "pods are named by `spillway nri`; use --name for any other");
  command.flag("--announce", options->announce,
               "Print \"attached\" once the container is watched, or else the reason");
  command.on_run([options] {
    Result<int> status = attach(*options);
    if (!status) {
      announce(*options, status.error().message);
    }
    return status;
  });
}

}  // namespace spillway
