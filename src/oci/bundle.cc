#include "oci/bundle.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace spillway::oci {
namespace {

constexpr std::string_view kScopePrefix = "cri-containerd-";
constexpr const char* kKubernetesBundles = "io.containerd.runtime.v2.task/k8s.io";
constexpr std::array kRuntimeStates = {"/run/runc", "/run/crun", "/run/docker/runtime-runc/moby"};
constexpr const char* kUsualTerminationLog = "/dev/termination-log";

// A pod may choose another path inside the container. The kubelet's own file is always
// pods/UID/containers/CONTAINER/RANDOM. A read-only mount is never taken.
bool is_termination_log(const nlohmann::json& mount, const std::string& container) {
  const Path folder = Path(mount.value("source", "")).parent_path();
  const bool is_kubelets =
      folder.filename() == container && folder.parent_path().filename() == "containers";
  const auto is_read_only = [](const std::string& option) {
    return option == "ro" || option == "rro";
  };
  return (is_kubelets || mount.value("destination", "") == kUsualTerminationLog) &&
         std::ranges::none_of(mount.value("options", std::vector<std::string>()), is_read_only);
}

}  // namespace

Result<Bundle> read_bundle(const Path& directory) {
  const Path file = directory / "config.json";
  TRY_ASSIGN(const std::string text, read_file(file));
  try {
    const auto json = nlohmann::json::parse(text);
    Bundle bundle{.annotations = json.value("annotations", Annotations())};
    const PodContainer names = read_pod_container(bundle.annotations);
    for (const nlohmann::json& mount : json.value("mounts", nlohmann::json::array())) {
      if (!names.empty() && is_termination_log(mount, names.container)) {
        bundle.termination_log = mount.value("source", "");
      }
    }
    return bundle;
  } catch (const nlohmann::json::exception& error) {
    return failure("{} is not a container's configuration ({})", file.string(), error.what());
  }
}

std::optional<Path> find_containerd_bundle(const Path& state, const Path& cgroup) {
  const std::string name = cgroup.stem();
  const Path bundle = state / kKubernetesBundles /
                      (name.starts_with(kScopePrefix) ? name.substr(kScopePrefix.size()) : name);
  std::error_code absent;
  return std::filesystem::exists(bundle / "config.json", absent) ? std::optional(bundle)
                                                                 : std::nullopt;
}

// The cgroup is called ID, ENGINE-ID or ENGINE-ID.scope. Podman and CRI-O also name one
// ENGINE-conmon-ID.
bool runtime_lists_container(const Path& cgroup) {
  constexpr size_t kIdDigits = 64;
  const std::string name = cgroup.extension() == ".scope" ? cgroup.stem() : cgroup.filename();
  const std::string id = name.substr(name.find('-') + 1);
  const auto lists_it = [&](const Path& state) {
    return ::access((state / id).c_str(), F_OK) == 0;
  };
  return id.size() == kIdDigits && std::ranges::any_of(kRuntimeStates, lists_it);
}

}  // namespace spillway::oci
