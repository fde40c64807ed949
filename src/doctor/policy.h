#pragma once

#include "doctor/findings.h"

namespace spillway::doctor {

// Whether the agent can choose what leaves a container, or the kernel alone does.
Finding check_policy();

}  // namespace spillway::doctor
