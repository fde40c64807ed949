#include "agent/config.h"
#include "agent/kubelet.h"
#include "cli/commands.h"
#include "control/client.h"
#include "doctor/container.h"
#include "doctor/host.h"
#include "doctor/peers.h"
#include "doctor/policy.h"
#include "doctor/swap.h"
#include "doctor/sweep.h"
#include "swap/folder.h"

namespace spillway {
namespace {

using doctor::Finding;
using doctor::Findings;
using doctor::Verdict;

constexpr const char* kPackagedConfig = "/etc/spillway/agent.toml";

struct DoctorOptions {
  Path agent;
  Path config;
  Path cgroup;
};

// Prints findings as they come, since the later ones can take seconds.
class Report {
 public:
  void add(std::string_view subject, const Findings& findings) {
    static constexpr std::array kLabels = {"ok", "warn", "FAIL"};
    for (const Finding& finding : findings) {
      fmt::print("{:<6}{:<12}{}\n", kLabels.at(static_cast<size_t>(finding.verdict)), subject,
                 finding.text);
      if (!finding.remedy.empty()) {
        fmt::print("{:<18}-> {}\n", "", finding.remedy);
      }
      worst_ = std::max(worst_, finding.verdict);
    }
    std::fflush(stdout);
  }

  int exit_status() const { return worst_ == Verdict::kFailure ? 1 : 0; }

 private:
  Verdict worst_ = Verdict::kGood;
};

Finding check_config(const Path& file) {
  const Result<AgentConfig> config = load_config(file);
  return config ? doctor::good(fmt::format("{} is valid", file.string()))
                : doctor::failed(config.error().message, "");
}

Finding describe_agent(const HostStatus& status) {
  return doctor::good(fmt::format("{} in {} listens on {}, and offers {}", status.site.host,
                                  status.site.rack, status.listen,
                                  format_size(status.donor.offer_bytes)));
}

Findings check_kubelet() {
  const Status allowed = check_kubelet_allows_swap();
  if (allowed) {
    return {};
  }
  const Error& why = allowed.error();
  return {why.code == ESRCH ? doctor::warning(why.message, "") : doctor::failed(why.message, "")};
}

void examine_agent(const DoctorOptions& options, Report& report) {
  const auto status = ask_agent<HostStatus>(options.agent, StatusRequest{});
  if (std::error_code absent; !options.config.empty()) {
    report.add("config", {check_config(options.config)});
  } else if (!status && std::filesystem::exists(kPackagedConfig, absent)) {
    report.add("config", {check_config(kPackagedConfig)});
  }
  if (!status) {
    return report.add("agent", {doctor::failed(status.error().message,
                                               "with the package: systemctl start spillway")});
  }
  report.add("agent", {describe_agent(*status)});
  auto terms = ask_agent<Terms>(options.agent, BorrowRequest{});
  if (!terms) {
    return report.add("agent", {doctor::failed("the disk and the peers have not been checked",
                                               terms.error().message)});
  }
  report.add("kubelet", check_kubelet());
  if (!status->swap_obstacle.empty()) {
    report.add("swap", {doctor::failed(status->swap_obstacle, "")});
  }
  report.add("swap", doctor::check_swap(options.agent));
  report.add("swap", doctor::check_swap_settings(*status, *terms));
  report.add("sweep", {doctor::check_sweep()});
  report.add("policy", {doctor::check_policy(), doctor::check_joins()});
  if (!status->needs_swap_off.empty()) {
    terms->protection =
        swap::folder::read_settings().value_or({}).protection().value_or(terms->protection);
  }
  report.add("disk", doctor::check_disk(terms->system.disk_directory, status->donor.offer_bytes,
                                        status->disk_floor_percent));
  report.add("peers", doctor::check_peers(*terms));
}

Result<int> examine(const DoctorOptions& options) {
  Report report;
  report.add("kernel", doctor::check_kernel());
  report.add("kernel", doctor::check_huge_pages());
  report.add("privileges", doctor::check_privileges());
  report.add("cgroups", doctor::check_cgroups());
  examine_agent(options, report);
  if (!options.cgroup.empty()) {
    report.add("container", doctor::check_container(options.cgroup));
  }
  return report.exit_status();
}

}  // namespace

void add_doctor_command(Command program) {
  const auto options = std::make_shared<DoctorOptions>();
  Command command = program.subcommand(
      "doctor", "Check the kernel, privileges, cgroups, disk and peers, and give remedies");
  command.path("--config", options->config, "Check this configuration file too");
  command.path("--cgroup", options->cgroup,
               "Also say whether the running container in this memory cgroup can be paged");
  command.agent_socket(options->agent);
  command.on_run([options] { return examine(*options); });
}

}  // namespace spillway
