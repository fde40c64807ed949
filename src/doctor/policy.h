#pragma once

#include "doctor/findings.h"

namespace spillway::doctor {

// Whether the agent can choose what leaves a container, or the kernel alone does.
Finding check_policy();

// Whether it may join pages into huge ones before they leave.
Finding check_joins();

}  // namespace spillway::doctor
