#pragma once

#include <optional>
#include <string_view>

#include "control/messages.h"

namespace spillway::oci {

// Reads the JSON that an OCI runtime gives a hook. Gives nothing for a container that has not asked
// to be paged, or whose pod has asked but which has nothing to gain: it has no memory limit, or one
// below the resident size.
Result<std::optional<AttachRequest>> read_state(std::string_view json);

}  // namespace spillway::oci
