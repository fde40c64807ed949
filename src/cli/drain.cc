#include <thread>

#include "base/text.h"
#include "cli/commands.h"
#include "control/client.h"

namespace spillway {
namespace {

constexpr Duration kProgressInterval = 5s;
constexpr size_t kMaxNamed = 5;

struct DrainOptions {
  Path agent;
  uint32_t timeout_seconds = 0;
  uint32_t idle_seconds = 0;
};

uint64_t held_bytes(const HostStatus& status) {
  return status.donor.lent_bytes + status.donor.parked_bytes - status.donor.abandoned_bytes;
}

void explain_stall(const std::vector<TenantStats>& tenants) {
  for (const TenantStats& tenant : std::span(tenants).first(std::min(tenants.size(), kMaxNamed))) {
    fmt::print(stderr, "  {} has {}, and {}.\n", tenant.name,
               format_size(tenant.lent_bytes + tenant.parked_bytes),
               tenant.connected
                   ? "may have nowhere as safe to put it: lend more on other hosts"
                   : "is paused, cut off or dead: its slabs stay until it returns, "
                     "its death is reported, or `spillway forget` is run for its host");
  }
}

Result<int> drain(const DrainOptions& options) {
  const std::chrono::seconds timeout(options.timeout_seconds);
  const Instant start = monotonic_now();
  const std::chrono::seconds idle(options.idle_seconds);
  Instant last_progress = start;
  uint64_t least_held = UINT64_MAX;
  Instant next_report = start;
  uint64_t last_reported = UINT64_MAX;
  TRY_ASSIGN(HostStatus status, ask_agent<HostStatus>(options.agent, DrainRequest{}));
  while (status.draining && held_bytes(status) != 0) {
    const Instant now = monotonic_now();
    if (held_bytes(status) < least_held) {
      least_held = held_bytes(status);
      last_progress = now;
    }
    const bool is_late =
        (timeout != 0s && now >= start + timeout) || (idle != 0s && now >= last_progress + idle);
    if (now >= next_report || is_late) {
      next_report = now + kProgressInterval;
      fmt::print(stderr, "{} left, held for {}.\n", format_size(held_bytes(status)),
                 count_of(status.donor.volumes, "volume"));
      if (std::exchange(last_reported, held_bytes(status)) <= held_bytes(status) || is_late) {
        explain_stall(status.tenants);
      }
    }
    if (is_late) {
      return failure("not empty after {} s. The drain goes on, unless `spillway lend` ends it",
                     (now - start) / 1s);
    }
    std::this_thread::sleep_for(kStatusPollInterval);
    TRY_ASSIGN(status, ask_agent<HostStatus>(options.agent, StatusRequest{}));
  }
  if (!status.draining) {
    return failure("the drain was called off, by `spillway lend` or a restart of the agent");
  }
  const uint64_t abandoned = status.donor.abandoned_bytes;
  fmt::print("{} holds nothing{}, and offers nothing until `spillway lend` or a restart.\n",
             status.site.host,
             abandoned == 0
                 ? ""
                 : fmt::format(" but {} for borrowers that seem to have died in a reboot",
                               format_size(abandoned)));
  return 0;
}

}  // namespace

void add_drain_command(Command program) {
  const auto options = std::make_shared<DrainOptions>();
  Command command = program.subcommand("drain", "Have all pages moved off this host, and wait");
  command.number("--timeout", options->timeout_seconds,
                 "Fail if it is not empty after this many seconds (default: wait for ever)");
  command.number("--idle", options->idle_seconds,
                 "Fail once nothing has left for this many seconds (default: wait for ever)");
  command.agent_socket(options->agent);
  command.on_run([options] { return drain(*options); });
}

}  // namespace spillway
