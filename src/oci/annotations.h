#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/pod_container.h"
#include "control/messages.h"

namespace spillway::oci {

using Annotations = std::map<std::string, std::string>;

// What a container's annotations ask of Spillway.
struct Wishes {
  std::optional<bool> enabled;  // Nothing if they do not say.
  // Whether it is enabled only because its whole pod is, as a sidecar may be.
  bool enabled_by_pod = false;
  AttachRequest request;  // Only the settings are filled in.
};

// A pod's annotations reach all of its containers, so one that ends in "/CONTAINER" is for that
// container alone, and outranks the plain one. An annotation of ours that is misspelt or malformed
// is an error, since ignoring it would leave a container without the cap that it was meant to have.
Result<Wishes> read_wishes(const Annotations& annotations);

// Its sandbox counts too.
bool is_of_a_pod(const Annotations& annotations);

// From the annotations that containerd adds. Empty for a pod's sandbox, and outside Kubernetes.
PodContainer read_pod_container(const Annotations& annotations);

}  // namespace spillway::oci
