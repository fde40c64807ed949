#pragma once

#include <string>

#include "block/nbd_wire.h"

namespace spillway::nbd {

// Whether a request can be carried out. If not, the error's code is the one for the client.
Status check_request(const RequestHeader& request, uint64_t device_size);

// The reply, up to where a successful read's data follows. A structured one can say what is wrong.
std::string encode_reply(const RequestHeader& request, const Status& outcome, bool structured);

std::string describe_request(const RequestHeader& request);

}  // namespace spillway::nbd
