#include "doctor/swap.h"

#include <sched.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include "base/drop_pages.h"
#include "base/text.h"
#include "block/device_record.h"
#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/hierarchy.h"
#include "limits/label.h"
#include "os/pid_file.h"
#include "os/socket_reserve.h"
#include "swap/folder.h"
#include "swap/host_tuning.h"
#include "swap/kernel_swap.h"
#include "swap/oom_watchdog.h"
#include "swap/server_control.h"
#include "swap/switch.h"

namespace spillway::doctor {
namespace {

namespace folder = swap::folder;

std::string read_of_process(pid_t process, std::string_view file) {
  return read_file(fmt::format("/proc/{}/{}", process, file)).value_or("");
}

bool has_watchdog(pid_t server) {
  return std::ranges::any_of(
      list_folder(fmt::format("/proc/{}/task", server)).value_or({}), [](const Path& thread) {
        return read_setting(thread / "comm") == swap::OomWatchdog::kThreadName;
      });
}

Finding check_server(pid_t server) {
  if (read_of_process(server, "status").find("\nState:\tT") != std::string::npos) {
    return failed("the server has been stopped, so no page moves",
                  fmt::format("kill -CONT {}", server));
  }
  const std::optional<pid_t> standby = pid_file_owner(folder::kStandbyPid);
  if (!standby) {
    return warning("the server has no standby to take over if it dies",
                   "it tries to start one each second; the agent's log says why that fails");
  }
  return good(fmt::format("the server is process {}, and its standby {}", server, *standby));
}

Finding check_areas() {
  if (swap::has_lost_an_area()) {
    return failed("an area has been turned off, as by `swapoff -a`, so containers may be waiting",
                  "restart the agent, or start a container");
  }
  struct sysinfo host {};
  ::sysinfo(&host);
  const std::string room =
      fmt::format("{} of {} is free", format_size(host.freeswap * host.mem_unit),
                  format_size(host.totalswap * host.mem_unit));
  return host.freeswap < host.totalswap / 8
             ? warning(room + ", and containers wait or are killed when none is",
                       "raise swap_size, which applies from the next time that swap is turned on")
             : good(room);
}

Finding check_transport(const swap::Settings& settings) {
  const Result<block::DeviceRecord> device = block::DeviceRecord::read(folder::device_of(0));
  if (!device) {
    return failed(device.error().message, "spillway swap off");
  }
  if (device->transport == block::Transport::kLoop) {
    return (settings.modelled ? warning : failed)(
        "on loop devices, pages are lost if the server, its standby and the agent die together",
        "install the module ublk_drv or nbd, leave swap_transport unset, and run `spillway swap "
        "off`");
  }
  if (const Status could = swap::check_a_successor_could_serve(); !could && ::geteuid() == 0) {
    return failed(could.error().message,
                  "allow io_uring again: all paging would wait for that if the server died");
  }
  return good(fmt::format("on {}, pages outlive the server and its standby",
                          block::name_of(device->transport)));
}

// A udev rule may have changed them, or an earlier release have made them.
Finding check_queues() {
  uint64_t room = 0;
  for (const Path& node : folder::listed_nodes()) {
    room += block::queue_capacity_of(node);
  }
  if (room > block::kMaxQueuedBytes) {
    return warning(
        fmt::format("the areas' queues can hold {}, so a container that is not much larger can be "
                    "killed while its page-outs are late",
                    format_size(room)),
        "run `spillway swap off`, and let no udev rule change these devices' queues");
  }
  return good(
      fmt::format("the areas' queues hold {} at most", format_size(block::kMaxQueuedBytes)));
}

Finding check_server_can_outlast_shortage(pid_t server) {
  std::vector<std::string_view> lacking;
  for (const auto& [name, has] :
       {std::pair{"locked memory",
                  number_after(read_of_process(server, "status"), "VmLck:\t") > 0U},
        {"real-time priority", ::sched_getscheduler(server) == SCHED_RR},
        {"an oom_score_adj of -1000", read_of_process(server, "oom_score_adj") == "-1000\n"},
        {"its watchdog", has_watchdog(server)}}) {
    if (!has) {
      lacking.emplace_back(name);
    }
  }
  if (!lacking.empty()) {
    return failed(fmt::format("the host can hang if it runs out of memory: the server lacks {}",
                              fmt::join(lacking, ", ")),
                  "run `spillway swap off`, and restart the agent");
  }
  return good("the server is locked in memory, real-time, spared by the OOM killer, and watched");
}

// The server cannot swap, so at a limit it would wait for ever.
Findings check_server_has_no_limit(pid_t server) {
  for (auto cgroup = Cgroup::open(Cgroup::path_of(server).value_or("/")); cgroup;
       cgroup = Cgroup::open(cgroup->path().parent_path())) {
    if (const std::optional<uint64_t> limit = cgroup->limit()) {
      return {warning(
          fmt::format("all paging stops if the server's cgroup reaches its limit of {}",
                      format_size(*limit)),
          fmt::format("lift {}", (cgroup->path() / cgroup->limit_file().filename()).string()))};
    }
  }
  return {};
}

Findings check_limit_on_sockets() {
  if (tcp_memory_limit() / kPageSize <= static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES)) / 4) {
    return {};
  }
  return {warning(fmt::format("unread sockets may take {}, for which other programs are killed",
                              format_size(tcp_memory_limit())),
                  "lower the sysctl net.ipv4.tcp_mem, which counts pages")};
}

Findings check_who_is_paged(const swap::Settings& settings) {
  if (settings.page_whole_host) {
    return {good("it is open to the whole host, as page_whole_host asks")};
  }
  if (!folder::has(folder::kOn)) {
    return {warning("`spillway swap off` has not finished", "run it again")};
  }
  if (!host_has_cgroup_v2()) {
    if (settings.closes_version1_cgroups() && swap::count_areas() > settings.areas) {
      return {
          warning("the host's own swap is closed too, to all but the containers that are opted in",
                  "if others need swap, set page_whole_host; their pages then go to donors too")};
    }
    return {settings.closes_version1_cgroups()
                ? good("it is open only to the containers that are opted in")
                : warning("any cgroup that reaches its limit is paged, opted in or not",
                          "in production, leave `modelled` unset")};
  }
  std::vector<std::string> open;
  for (const char* unit : {"system.slice", "user.slice", "init.scope"}) {
    if (read_setting(root_of_cgroups("memory") / unit / kSwapMax) == "max") {
      open.emplace_back(unit);
    }
  }
  if (!open.empty()) {
    return {warning(fmt::format("all in {} can be paged, opted in or not", fmt::join(open, ", ")),
                    "give each MemorySwapMax=0")};
  }
  return {good("it is open to the cgroups whose memory.swap.max allows it")};
}

}  // namespace

Findings check_kernel() {
  utsname system{};
  ::uname(&system);
  if (!can_drop_locked_pages() || !read_file("/proc/swaps")) {
    return {failed(fmt::format("Linux {} cannot page containers", system.release),
                   "use Linux 5.18 or later, built with CONFIG_SWAP")};
  }
  if (block::lacks_writeback_throttling()) {
    return {failed(
        fmt::format("Linux {} cannot keep reads from waiting behind page-outs", system.release),
        "use a kernel that is built with CONFIG_BLK_WBT")};
  }
  return {good(fmt::format("Linux {} can page containers", system.release))};
}

Findings check_privileges() {
  return {::geteuid() == 0 ? good("root")
                           : failed("paging needs root", "run this again with sudo")};
}

Findings check_swap_settings(const HostStatus& status, const Terms& terms) {
  Findings findings;
  if (!status.needs_swap_off.empty()) {
    findings.push_back(
        warning(fmt::format("it still has its old {}", fmt::join(status.needs_swap_off, ", ")),
                "once the agent has been restarted, run `spillway swap off`"));
  }
  if (status.swap_allowed_bytes > status.swap_size_bytes && status.swap_size_bytes != 0) {
    findings.push_back(
        warning(fmt::format("the containers' allowances add up to more than its size of {}, so one "
                            "can be killed for what another has taken",
                            format_size(status.swap_size_bytes)),
                "raise swap_size, or give each container a total or a smaller allowance"));
  }
  if (std::min(terms.read_deadline, terms.refusal_grace) != Duration::max()) {
    findings.push_back(
        warning("it ignores read_deadline_seconds and refusal_grace_seconds, since the kernel "
                "never asks again",
                "to give up pages that are out of reach, run `spillway swap off --force`"));
  }
  return findings;
}

Findings check_swap(const Path& agent_socket) {
  const Result<swap::Settings> settings = folder::read_settings();
  if (!settings) {
    return {folder::is_created()
                ? failed(settings.error().message, "")
                : warning("it is off, so its server has not been checked",
                          "the next container turns it on, or is told why that fails")};
  }
  if (limits::agent_name(settings->agent_socket) != limits::agent_name(agent_socket)) {
    return {failed(fmt::format("a machine has one swap, and {} ({}) has it", settings->host,
                               settings->agent_socket.string()),
                   "stop that cluster, or run `spillway swap off`")};
  }
  if (!folder::has(folder::kServing) && !folder::has(folder::kFailure)) {
    return {warning("it is being turned on, so its server has not been checked", "run this again")};
  }
  const std::optional<pid_t> server = pid_file_owner(folder::kServerPid);
  if (!server) {
    return {failed("it has no server, so no page moves", "spillway swap recover")};
  }
  Findings findings = {check_server(*server), check_areas(), check_transport(*settings),
                       check_queues()};
  findings.push_back(settings->modelled
                         ? warning("a modelled host can hang if the machine runs out of memory",
                                   "in production, leave `modelled` unset")
                         : check_server_can_outlast_shortage(*server));
  for (const Findings& more : {check_server_has_no_limit(*server), check_limit_on_sockets(),
                               check_who_is_paged(*settings)}) {
    findings.insert(findings.end(), more.begin(), more.end());
  }
  std::ranges::transform(swap::describe_host_tuning(), std::back_inserter(findings), good);
  return findings;
}

}  // namespace spillway::doctor
