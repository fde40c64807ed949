#pragma once

#include "base/result.h"

namespace spillway {

bool is_kubernetes_node();

// A kubelet does not start on a host that has swap, unless `failSwapOn` is false. This fails if the
// host's would not, by its command line and by its files as they are now. While no kubelet runs,
// the last command line that this has seen counts, and a failure has the code ESRCH. Errors give
// remedies.
Status check_kubelet_allows_swap();

}  // namespace spillway
