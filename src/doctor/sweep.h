#pragma once

#include "doctor/findings.h"

namespace spillway::doctor {

// For the swap engine: whether the slots that the kernel frees can be freed on donors too.
Finding check_sweep();

}  // namespace spillway::doctor
