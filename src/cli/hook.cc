#include <spdlog/spdlog.h>

#include <thread>

#include "adviser/record.h"
#include "cli/commands.h"
#include "container/cgroups/cgroup.h"
#include "container/cgroups/shown_limit.h"
#include "control/client.h"
#include "oci/opt_out.h"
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

// Nothing if the cgroup has other processes, for which this container cannot speak.
Result<std::optional<Cgroup>> mark_cgroup_of(pid_t process) {
  TRY_ASSIGN(const Path path, Cgroup::path_of(process));
  TRY_ASSIGN(Cgroup cgroup, Cgroup::open(path));
  if (cgroup.processes() != std::vector{process}) {
    return std::nullopt;
  }
  TRY(oci::mark_opted_out(cgroup.folder()));
  return std::optional(std::move(cgroup));
}

// The runtime fills the cgroup before it calls the hook, so `attach_under` may have found it. A
// container that nobody pages starts even if the agent is away or paused.
Status opt_out(const Path& socket, pid_t process) {
  const Result<std::optional<Cgroup>> marked = mark_cgroup_of(process);
  if (!marked) {
    spdlog::warn("`attach_under` cannot be told to skip the container: {}", marked.error().message);
  }
  if (!marked || !*marked) {
    return {};
  }
  const Cgroup& cgroup = **marked;
  const DetachRequest request{cgroup.path(), cgroup.id()};
  Result<AgentClient> agent = AgentClient::connect(socket, 2s);
  if ((!agent || !agent->ask<Detached>(request)) &&
      (adviser::has_record(cgroup.folder()) || Cgroup::is_claimed(cgroup.folder()))) {
    TRY(ask_restarting_agent<Detached>(socket, request));
  }
  return {};
}

Result<int> hook(const Path& socket) {
  TRY_ASSIGN(oci::NewContainer container, oci::read_state(read_standard_input()));
  if (container.opts_out) {
    TRY(opt_out(socket, container.process));
    return 0;
  }
  if (const Result<Path> reused = Cgroup::path_of(container.process)) {
    oci::unmark_opted_out(*reused);
  }
  std::optional<AttachRequest>& request = container.request;
  if (!request) {
    return 0;
  }
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(request->cgroup));
  request->cgroup_id = cgroup.id();
  // The limit is read before the adviser lowers it. That may have the container already.
  const uint64_t total =
      request->resident != 0 ? adviser::owners_limit_of(cgroup).value_or(0) : request->total;
  TRY(ask_patiently(socket, *request));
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
