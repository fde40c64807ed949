#pragma once

#include "oci/annotations.h"

namespace spillway::oci {

// What Spillway needs of the config.json from which a runtime made a container.
struct Bundle {
  Annotations annotations;
  // The host's file that the kubelet shows as the container's termination message, or empty.
  Path termination_log;
};

Result<Bundle> read_bundle(const Path& directory);

// The bundle of the Kubernetes container in this cgroup, under either of the kubelet's cgroup
// drivers. `state` is containerd's state directory. Nothing for any other cgroup.
std::optional<Path> find_containerd_bundle(const Path& state, const Path& cgroup);

// Whether runc or crun has a container of Docker, Podman or CRI-O that this cgroup is named for.
bool runtime_lists_container(const Path& cgroup);

}  // namespace spillway::oci
