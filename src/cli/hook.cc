#include <thread>

#include "adviser/record.h"
#include "cli/commands.h"
#include "container/cgroups/cgroup.h"
#include "container/cgroups/shown_limit.h"
#include "control/client.h"
#include "oci/state.h"

namespace spillway {
namespace {

// A container should not fail to start because the agent is being restarted.
constexpr Duration kAgentPatience = 5s;
constexpr Duration kRetryInterval = 100ms;

std::string read_standard_input() {
  std::string text;
  std::array<char, 4 * kKiB> buffer;
  while (const size_t got = std::fread(buffer.data(), 1, buffer.size(), stdin)) {
    text.append(buffer.data(), got);
  }
  return text;
}

// An agent that went away may have started the pager first. The next one's then fails, or finds the
// limit changed, so from there on the cgroup itself tells whether the request has been met.
Status ask_patiently(const Path& socket, const AttachRequest& request, const Cgroup& cgroup) {
  bool was_away = false;
  for (const Instant deadline = monotonic_now() + kAgentPatience; true;) {
    const Result<Attached> answer = ask_agent<Attached>(socket, request);
    if (answer) {
      return {};
    }
    was_away |= answer.error().code == kAgentAway;
    if (!was_away || monotonic_now() > deadline) {
      return answer.error();
    }
    std::this_thread::sleep_for(kRetryInterval);
    if (cgroup.ready_for() == request.process) {
      return {};
    }
  }
}

Result<int> hook(const Path& socket) {
  TRY_ASSIGN(const std::optional<AttachRequest> request, oci::read_state(read_standard_input()));
  if (!request) {
    return 0;
  }
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(request->cgroup));
  // The limit is read before the pager lowers it. The adviser may have the container already.
  const uint64_t total =
      request->resident != 0 ? adviser::owners_limit_of(cgroup).value_or(0) : request->total;
  TRY(ask_patiently(socket, *request, cgroup));
  if (total != 0) {
    TRY(show_limit_to(request->process, total));
  } else if (const auto record = adviser::load_record(cgroup.folder());
             record && cgroup.version() == 2) {
    // The adviser has raised memory.max. A container that shares the host's mounts has to see that.
    (void)show_limit_to(request->process, record->configured);
  }
  return 0;
}

}  // namespace

void add_hook_command(Command program) {
  const auto agent = std::make_shared<Path>();
  Command command =
      program.subcommand("hook", "Have an annotated container paged, as an OCI runtime's hook");
  command.agent_socket(*agent);
  command.on_run([agent] { return hook(*agent); });
}

}  // namespace spillway
