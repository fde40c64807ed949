#include "cli/commands.h"
#include "control/client.h"

namespace spillway {
namespace {

struct ReclaimOptions {
  Path agent;
  uint64_t bytes = 0;
};

Result<int> reclaim(const ReclaimOptions& options) {
  TRY_ASSIGN(const auto report,
             ask_agent<ReclaimReport>(options.agent, ReclaimRequest{options.bytes}));
  fmt::print("Reclaimed {} in {} ms, of which {} was parked on disk.\n",
             format_size(report.freed_bytes), report.took / 1ms, format_size(report.parked_bytes));
  if (report.overdue_bytes != 0) {
    return failure(
        "{} is late: it holds pages that could be neither saved on this host's disk nor moved in "
        "time. It comes back as soon as they are; `spillway status` shows what is overdue",
        format_size(report.overdue_bytes));
  }
  if (report.is_late) {
    return failure(
        "the memory is back, but late. The agent may have been short of processors, or the host of "
        "huge pages");
  }
  return 0;
}

}  // namespace

void add_reclaim_command(Command program) {
  const auto options = std::make_shared<ReclaimOptions>();
  Command command = program.subcommand("reclaim", "Take lent memory back, and lower the offer");
  command.size("SIZE", options->bytes, "How much; all, if less is lent", Presence::kRequired);
  command.agent_socket(options->agent);
  command.on_run([options] { return reclaim(*options); });
}

}  // namespace spillway
