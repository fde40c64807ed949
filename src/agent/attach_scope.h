#pragma once

#include <optional>
#include <vector>

#include "control/messages.h"

namespace spillway {

// The containers that are paged without asking: the setting `attach_under`.
struct AttachScope {
  enum class QosClass : uint8_t { kAny, kGuaranteed, kBurstable };

  static constexpr std::string_view kKubernetesPrefix = "kubernetes:";

  std::vector<Path> roots;  // The cgroups to search beneath. None by default.
  QosClass qos_class = QosClass::kAny;
  Path containerd_state = "/run/containerd";

  // Takes "guaranteed", "burstable" or "all". The kubelet may start after the agent, so the roots
  // are those of both its cgroup drivers.
  Status select_pods(std::string_view qos_class_name);

  bool runtime_has_container_in(const Path& cgroup) const;

  // For a container beneath one of the roots. Nothing if it is of another class, or if its pod's
  // annotations say whether it is to be paged. Reads files.
  std::optional<AttachRequest> request_for(const Path& cgroup) const;
};

}  // namespace spillway
