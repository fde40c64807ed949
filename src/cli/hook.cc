#include <spdlog/spdlog.h>

#include <thread>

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

// An agent that has been away may refuse at first, while it starts.
Status ask_patiently(const Path& socket, const AttachRequest& request) {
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
  }
}

Result<int> hook(const Path& socket) {
  TRY_ASSIGN(oci::NewContainer container, oci::read_state(read_standard_input()));
  std::optional<AttachRequest>& request = container.request;
  if (!request) {
    return 0;
  }
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(request->cgroup));
  request->cgroup_id = cgroup.id();
  TRY(ask_patiently(socket, *request));
  const uint64_t total = request->resident != 0 ? cgroup.limit().value_or(0) : request->total;
  TRY(total != 0 ? show_limit_to(container.process, total) : Status());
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
