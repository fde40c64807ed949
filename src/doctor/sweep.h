#pragma once

#include "doctor/findings.h"

namespace spillway::doctor {

// Whether the slots that the kernel frees can be freed on donors too.
Finding check_sweep();

}  // namespace spillway::doctor
