#include "agent/kubelet.h"

#include <yaml-cpp/yaml.h>

#include <algorithm>

#include "base/text.h"
#include "container/procfs.h"

namespace spillway {
namespace {

// A kubelet makes it whatever its --root-dir, for the sockets of device plugins.
constexpr const char* kKubeletFolder = "/var/lib/kubelet";
// At boot the agent starts first, and judges by how the kubelet was last started.
constexpr const char* kLastKubelet = "/var/lib/spillway/kubelet-command";

// Any user or container can give a process that name.
bool is_kubelet(pid_t process) {
  std::error_code gone;
  return read_file(proc_path(process, "comm")).value_or("") == "kubelet\n" &&
         file_owner_of(process) == 0 &&
         std::filesystem::equivalent(proc_path(process, "ns/pid"), "/proc/self/ns/pid", gone);
}

struct KubeletFlags {
  std::optional<bool> fails_with_swap;
  Path config;
  Path drop_ins;
};

// Paths are those of the process `kubelet`.
KubeletFlags flags_of_kubelet(const std::string& command, pid_t kubelet) {
  const std::vector<std::string_view> words = split(command, '\0');
  KubeletFlags flags;
  for (size_t i = 0; i < words.size(); ++i) {
    const std::string_view name = words[i].substr(0, words[i].find('='));
    const bool has_value = name != words[i];
    const std::string_view next = i + 1 < words.size() ? words[i + 1] : "";
    const std::string_view value = has_value ? words[i].substr(name.size() + 1) : next;
    const auto as_seen_by_it = [&] {
      return proc_path(kubelet, value.starts_with('/') ? "root" : "cwd") /
             Path(value).relative_path();
    };
    if (name == "--fail-swap-on") {  // Go spells false in six ways.
      flags.fails_with_swap = !has_value || value.find_first_of("0fF") != 0;
    } else if (name == "--config") {
      flags.config = as_seen_by_it();
    } else if (name == "--config-dir" && !value.empty()) {
      flags.drop_ins = as_seen_by_it();
    }
  }
  return flags;
}

// Each overrides those before it.
std::vector<Path> files_of_kubelet(const KubeletFlags& flags) {
  std::vector<Path> files;
  std::error_code none;
  for (std::filesystem::recursive_directory_iterator each(flags.drop_ins, none), end; each != end;
       each.increment(none)) {
    if (each->path().extension() == ".conf" && !each->is_directory(none)) {
      files.push_back(each->path());
    }
  }
  std::ranges::sort(files);
  if (!flags.config.empty()) {
    files.insert(files.begin(), flags.config);
  }
  return files;
}

Result<bool> read_fail_swap_on(const Path& file, bool so_far) {
  TRY_ASSIGN(const std::string text, read_file(file));
  try {
    const YAML::Node settings = YAML::Load(text);
    return settings["failSwapOn"] ? settings["failSwapOn"].as<bool>(true) : so_far;
  } catch (const YAML::Exception& error) {
    return failure("{}: {}", file.string(), error.what());
  }
}

Result<bool> kubelet_fails_with_swap(const KubeletFlags& flags) {
  if (flags.fails_with_swap) {
    return *flags.fails_with_swap;
  }
  bool fails = true;
  for (const Path& file : files_of_kubelet(flags)) {
    TRY_ASSIGN(fails, read_fail_swap_on(file, fails));
  }
  return fails;
}

}  // namespace

bool is_kubernetes_node() {
  return ::access(kKubeletFolder, F_OK) == 0;
}

Status check_kubelet_allows_swap() {
  if (!is_kubernetes_node()) {
    return {};
  }
  const std::vector<pid_t> processes = all_processes();
  const auto kubelet = std::ranges::find_if(processes, is_kubelet);
  const std::string last_command = read_file(kLastKubelet).value_or("");
  if (kubelet == processes.end()) {
    if (!kubelet_fails_with_swap(flags_of_kubelet(last_command, ::getpid())).value_or(true)) {
      return {};
    }
    return Error{ESRCH, fmt::format("this host has {}, but no kubelet runs to show that its "
                                    "`failSwapOn` is false; start it, or set "
                                    "`kubelet_allows_swap = true` in the agent's settings",
                                    kKubeletFolder)};
  }
  const std::string command = read_file(proc_path(*kubelet, "cmdline")).value_or("");
  if (!command.empty() && command != last_command) {
    (void)replace_file(kLastKubelet, command);  // Only a packaged agent has that folder.
  }
  const Result<bool> fails = kubelet_fails_with_swap(flags_of_kubelet(command, *kubelet));
  if (!fails) {
    return fails.error().within("cannot tell whether the kubelet's `failSwapOn` is false");
  }
  if (*fails) {
    return failure(
        "this node's kubelet would not start again beside swap; set `failSwapOn: false` in its "
        "configuration");
  }
  return {};
}

}  // namespace spillway
