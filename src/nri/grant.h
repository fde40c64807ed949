#pragma once

#include "nri/annotations.h"

// Who gets how much swap. docs/kubernetes.md has the rules.
namespace spillway::nri {

constexpr uint64_t kEndless = uint64_t{1} << 62;

// What the node's operator has decided.
struct NodeSettings {
  uint32_t total_multiple = 0;  // The default total and the largest, in limits. Zero for no end.
  Protection protection;
  bool pages_guaranteed = false;  // Whether such pods are paged without an annotation.
  bool pages_burstable = false;
};

// A container of a pod.
struct Applicant {
  Annotations annotations;
  std::string container;
  uint64_t limit = 0;  // Zero for none.
  bool is_burstable = false;
};

struct Grant {
  uint64_t allowance = 0;  // Its memory.swap.max.
  uint64_t resident = 0;   // Its memory.high, if set.
  uint64_t total = 0;      // What it is to read as its limit, if set.
};

// Why the container should not be created. Only a pod with annotations of ours is ever refused.
Status check_application(const Applicant& applicant, const NodeSettings& settings, bool has_swap);

// Nothing leaves the container with what the kubelet gives it. This never fails, since a container
// that runs must stay free to be resized.
std::optional<Grant> grant_for(const Applicant& applicant, const NodeSettings& settings);

}  // namespace spillway::nri
