#pragma once

#include "adviser/record.h"

namespace spillway::adviser {

// The record with which a container begins, or why this host cannot give what it asks for. All of
// a host's containers share its volumes, and so the protection and the limits in its `terms`.
Result<Record> draft_record(const AttachRequest& request, const Terms& terms,
                            const Path& agent_socket);

}  // namespace spillway::adviser
