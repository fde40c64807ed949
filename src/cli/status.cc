#include <fmt/format.h>

#include "base/text.h"
#include "cli/commands.h"
#include "control/client.h"

namespace spillway {
namespace {

constexpr size_t kLeastNameWidth = 20;

struct StatusOptions {
  Path agent;
  bool json = false;
};

size_t width_of_names(const auto& rows) {
  size_t width = kLeastNameWidth;
  for (const auto& row : rows) {
    width = std::max(width, row.name.size());
  }
  return width;
}

void print_borrowers(const std::vector<BorrowerStatus>& borrowers) {
  static constexpr std::string_view kRow = "{:>8}  {:<{}} {:<10} {:>10} {:>10} {:>10}  {}\n";
  const size_t name_width = width_of_names(borrowers);
  fmt::print(kRow, "PID", "BORROWER", name_width, "PROTECTION", "REMOTE", "ON DISK", "DEGRADED",
             "CONDITION");
  for (const BorrowerStatus& borrower : borrowers) {
    const VolumeStats& volume = borrower.volume;
    fmt::print(kRow, borrower.pid, printable(borrower.name), name_width, borrower.protection,
               format_size(volume.remote_bytes), format_size(volume.disk_bytes),
               format_size(volume.degraded_bytes), borrower.condition());
  }
}

void print_containers(const std::vector<ContainerStatus>& containers) {
  static constexpr std::string_view kRow = "{:>8}  {:<{}} {:>10} {:>10} {:>10} {:>10} {:>10}  {}\n";
  const size_t name_width = width_of_names(containers);
  fmt::print(kRow, "PID", "CONTAINER", name_width, "LIMIT", "TOTAL", "RESIDENT", "SWAPPED",
             "LOCAL LOAN", "CONDITION");
  for (const ContainerStatus& container : containers) {
    const ContainerStats& stats = container.stats;
    fmt::print(kRow, container.pid, printable(container.name), name_width,
               format_size(stats.limit_bytes),
               stats.total_bytes == 0 ? "none" : format_size(stats.total_bytes),
               format_size(stats.resident_bytes), format_size(stats.swapped_bytes),
               format_size(container.loan.held), container.condition());
  }
}

void print_for_people(const HostStatus& status) {
  const DonorStats& donor = status.donor;
  fmt::print("host     {} in {}, with {} peers{}\n", status.site.host, status.site.rack,
             status.peers, status.peers_stale ? " (as last heard: see the log)" : "");
  fmt::print("version  {}, protocol {}\n", status.version, status.protocol);
  fmt::print("secrets  {}\n", fmt::join(status.secrets, ", "));
  if (!status.needs_restart.empty()) {
    fmt::print("restart  needed for {}\n", fmt::join(status.needs_restart, ", "));
  }
  if (!status.needs_swap_off.empty()) {
    fmt::print("swap     keeps its old {} until `spillway swap off`\n",
               fmt::join(status.needs_swap_off, ", "));
  }
  if (status.swap_lacks_server || status.swap_lacks_standby) {
    fmt::print("swap     has no {}: see the log\n",
               status.swap_lacks_server ? "server" : "standby");
  }
  if (!status.swap_obstacle.empty()) {
    fmt::print("swap     is refused: {}\n", status.swap_obstacle);
  }
  fmt::print("listen   {}\n", status.listen);
  if (!status.metrics.empty()) {
    fmt::print("metrics  http://{}/metrics\n", status.metrics);
  }
  fmt::print("lent     {} of {} offered, to {}{}\n", format_size(donor.lent_bytes),
             format_size(donor.offer_bytes), count_of(donor.volumes, "volume"),
             status.draining ? " (draining)" : "");
  if (donor.overdue_bytes != 0) {
    fmt::print("overdue  {} of that is reclaimed, but its pages are not yet saved or moved\n",
               format_size(donor.overdue_bytes));
  }
  fmt::print("parked   {}\n", format_size(donor.parked_bytes));
  if (donor.retained_bytes != 0) {
    fmt::print("retained {} on disk for hosts that have rebooted, until `spillway forget`\n",
               format_size(donor.retained_bytes));
  }
  if (const LocalLoanStats& loans = status.local_loans; loans.offer_bytes + loans.lent_bytes != 0) {
    fmt::print("local    {} of {} offered to its own containers, {} in use, {} overdue\n",
               format_size(loans.lent_bytes), format_size(loans.offer_bytes),
               format_size(loans.used_bytes), format_size(loans.overdue_bytes));
  }
  if (!status.borrowers.empty()) {
    fmt::print("\n");
    print_borrowers(status.borrowers);
  }
  if (!status.containers.empty()) {
    fmt::print("\n");
    print_containers(status.containers);
  }
}

Result<int> show_status(const StatusOptions& options) {
  TRY_ASSIGN(const auto status, ask_agent<HostStatus>(options.agent, StatusRequest{}));
  if (options.json) {
    fmt::print("{}", to_indented_json(status));
  } else {
    print_for_people(status);
  }
  return 0;
}

}  // namespace

void add_status_command(Command program) {
  const auto options = std::make_shared<StatusOptions>();
  Command command = program.subcommand("status", "Show what this host lends and borrows");
  command.flag("--json", options->json, "Every figure, for programs");
  command.agent_socket(options->agent);
  command.on_run([options] { return show_status(*options); });
}

}  // namespace spillway
