#include <spdlog/spdlog.h>

#include <thread>

#include "agent/config.h"
#include "cli/commands.h"
#include "nri/connection.h"
#include "nri/notifier.h"
#include "os/local_socket.h"
#include "os/service_manager.h"
#include "swap/folder.h"

namespace spillway {
namespace {

constexpr Duration kRuntimePatience = 10s;
// A container that is created meanwhile gets its allowance that much later.
constexpr Duration kRuntimeRetryInterval = 100ms;

struct NriOptions {
  Path config_file;
  Path runtime = "/run/nri/nri.sock";
};

Result<AgentConfig> read_settings(const Path& file) {
  TRY_ASSIGN(const std::string text, read_file(file));
  return parse_config(file, text);
}

nri::NodeSettings node_settings_in(const AgentConfig& config) {
  using enum AttachScope::Pods;
  const AttachScope::Pods pods = config.attach_scope.pods;
  // A swap that is in use keeps the protection that it was made with.
  const Result<swap::Settings> swap = swap::folder::read_settings();
  const Protection wanted = config.terms.protection;
  return {.total_multiple = config.total_multiple,
          .protection = swap ? swap->protection().value_or(wanted) : wanted,
          .pages_guaranteed = pods == kGuaranteed || pods == kAll,
          .pages_burstable = pods == kBurstable || pods == kAll};
}

// The kubelet waits for this service, so that no pod is created before the plugin is connected.
Error serve_connection(const Path& runtime, const nri::Node& node) {
  TRY_ASSIGN(const Fd socket, connect_local(runtime, kRuntimePatience));
  nri::Plugin plugin(node);
  return nri::serve_runtime(socket, [&](std::string_view method, const std::string& argument) {
    Result<std::string> answer = plugin.handle(method, argument);
    if (method == "Synchronize" && plugin.is_synchronized()) {
      spdlog::info("pods get their allowances through {}", runtime.string());
      notify_ready();
    }
    return answer;
  });
}

Result<int> run_plugin(const NriOptions& options) {
  TRY_ASSIGN(AgentConfig config, read_settings(options.config_file));
  nri::AgentNotifier notifier(config.socket);
  const auto settings = [&] {
    config = read_settings(options.config_file).value_or(config);
    return node_settings_in(config);
  };
  const nri::Node node{.settings = settings,
                       .has_swap = [] { return swap::folder::has(swap::folder::kOn); },
                       .ask_for_swap = [&] { notifier.ask_for_swap(); },
                       .on_start = std::bind_front(&nri::AgentNotifier::tell, &notifier),
                       .shown_limits = config.socket.parent_path() / "limits"};
  for (std::string last_reason;; std::this_thread::sleep_for(kRuntimeRetryInterval)) {
    const std::string reason = serve_connection(options.runtime, node).message;
    if (std::exchange(last_reason, reason) != reason) {
      spdlog::warn("annotations wait for the runtime at {}: {}", options.runtime.string(), reason);
      notify_ready();
    }
  }
}

}  // namespace

void add_nri_command(Command program) {
  const auto options = std::make_shared<NriOptions>();
  Command command = program.subcommand(
      "nri", "Give annotated pods their swap, as a plugin of containerd, in the foreground");
  command.path("--config", options->config_file, "The agent's settings", Presence::kRequired);
  command.path("--runtime", options->runtime,
               "The runtime's socket for plugins (default: /run/nri/nri.sock)");
  command.on_run([options] { return run_plugin(*options); });
}

}  // namespace spillway
