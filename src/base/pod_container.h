#pragma once

#include <string>

namespace spillway {

// What Kubernetes calls a container. All three are empty for any other container.
struct PodContainer {
  std::string pod_namespace;
  std::string pod;
  std::string container;

  bool empty() const { return pod.empty(); }
  std::string full_name() const { return pod_namespace + "/" + pod + "/" + container; }
};

}  // namespace spillway
