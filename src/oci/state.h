#pragma once

#include <optional>
#include <string_view>

#include "control/messages.h"

namespace spillway::oci {

struct NewContainer {
  pid_t process = 0;
  bool opts_out = false;  // Never for a pod's, whose annotations the agent reads for itself.
  // Nothing if it has not asked to be paged, or if its pod has asked but it has nothing to gain: it
  // has no memory limit, or one below the resident size.
  std::optional<AttachRequest> request;
};

// Reads the JSON that an OCI runtime gives a hook.
Result<NewContainer> read_state(std::string_view json);

}  // namespace spillway::oci
