#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "os/fd.h"

namespace spillway::nri {

// Answers one call of the runtime's: a method's name and its encoded argument. An error with the
// code ENOSYS says that there is no such method. Any other fails what the runtime was asked to do.
using Handler = std::function<Result<std::string>(std::string_view, const std::string&)>;

// Registers as a plugin on a blocking socket that leads to the runtime, and answers its calls one
// at a time. Returns why the connection ended.
//
// The socket carries numbered streams in pieces, each behind its stream's number and its length.
// The runtime calls on stream 1 and answers on stream 2. Both carry ttrpc: messages behind their
// length, their call's number, their type and a byte of flags. Numbers are 32 bits, big-endian.
Error serve_runtime(const Fd& socket, const Handler& handle);

}  // namespace spillway::nri
