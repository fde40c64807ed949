#include "agent/attach_scope.h"

#include "oci/bundle.h"

namespace spillway {
namespace {

// The kubelet has a cgroup for each of the lower classes, and keeps Guaranteed pods beside those.
// BestEffort containers have no limit, so they are never found.
AttachScope::QosClass qos_class_of(const Path& cgroup) {
  for (const Path& part : cgroup) {
    if (part == "burstable" || part == "kubepods-burstable.slice") {
      return AttachScope::QosClass::kBurstable;
    }
  }
  return AttachScope::QosClass::kGuaranteed;
}

// One that has asked to be paged is admitted by the hook, which also reports any mistakes.
bool has_chosen_for_itself(const Path& bundle_directory) {
  const Result<oci::Bundle> bundle = oci::read_bundle(bundle_directory);
  if (!bundle) {
    return false;
  }
  const Result<oci::Wishes> wishes = oci::read_wishes(bundle->annotations);
  return wishes && wishes->enabled.has_value();
}

}  // namespace

Status AttachScope::select_pods(std::string_view qos_class_name) {
  if (qos_class_name == "guaranteed") {
    qos_class = QosClass::kGuaranteed;
  } else if (qos_class_name == "burstable") {
    qos_class = QosClass::kBurstable;
  } else if (qos_class_name != "all") {
    return failure("expected {0}guaranteed, {0}burstable or {0}all", kKubernetesPrefix);
  }
  const bool is_version1 = ::access("/sys/fs/cgroup/memory/memory.limit_in_bytes", F_OK) == 0;
  const Path mount = is_version1 ? "/sys/fs/cgroup/memory" : "/sys/fs/cgroup";
  roots = {mount / "kubepods.slice", mount / "kubepods"};
  return {};
}

// crun gives the container a cgroup beneath the one that is named for it.
bool AttachScope::runtime_has_container_in(const Path& cgroup) const {
  return (oci::find_containerd_bundle(containerd_state, cgroup) ||
          oci::runtime_lists_container(cgroup)) &&
         ::access((cgroup / "container").c_str(), F_OK) != 0;
}

std::optional<AttachRequest> AttachScope::request_for(const Path& cgroup) const {
  if (qos_class != QosClass::kAny && qos_class != qos_class_of(cgroup)) {
    return std::nullopt;
  }
  const std::optional<Path> bundle = oci::find_containerd_bundle(containerd_state, cgroup);
  if (bundle && has_chosen_for_itself(*bundle)) {
    return std::nullopt;
  }
  return AttachRequest{.cgroup = cgroup, .bundle = bundle.value_or(Path())};
}

}  // namespace spillway
