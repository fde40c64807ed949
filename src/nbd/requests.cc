#include "nbd/requests.h"

namespace spillway::nbd {
namespace {

// Null if the command is unknown.
const char* name_of(Command command) {
  switch (command) {
    case Command::kRead:
      return "read";
    case Command::kWrite:
      return "write";
    case Command::kDisconnect:
      return "disconnect";
    case Command::kFlush:
      return "flush";
    case Command::kTrim:
      return "trim";
    case Command::kWriteZeroes:
      return "write of zeroes";
  }
  return nullptr;
}

std::string encode_chunk(const RequestHeader& request, Chunk type, const std::string& head,
                         uint32_t data_length) {
  const auto length = static_cast<uint32_t>(head.size() + data_length);
  return encode(ChunkHeader{.type = type, .cookie = request.cookie, .length = length}) + head;
}

}  // namespace

Status check_request(const RequestHeader& request, uint64_t device_size) {
  const Command command = request.command;
  if (name_of(command) == nullptr) {
    return Error{EINVAL, fmt::format("unknown command {}", static_cast<unsigned>(command))};
  }
  // Forced unit access comes free: every reply is as durable as it gets.
  const unsigned known_flags = kForceUnitAccess | (command == Command::kWriteZeroes ? kNoHole : 0);
  if (const unsigned unknown = request.flags & ~known_flags; unknown != 0) {
    return Error{EINVAL, fmt::format("unknown flags {:#x}", unknown)};
  }
  if ((command == Command::kRead || command == Command::kWrite) && request.length > kMaxPayload) {
    return Error{EINVAL, fmt::format("too long: the most is {}", format_size(kMaxPayload))};
  }
  if (request.offset > device_size || request.length > device_size - request.offset) {
    const bool writes = command == Command::kWrite || command == Command::kWriteZeroes;
    return Error{writes ? ENOSPC : EINVAL,
                 fmt::format("past the end of the device's {} bytes", device_size)};
  }
  return {};
}

std::string encode_reply(const RequestHeader& request, const Status& outcome, bool structured) {
  const uint32_t code = outcome ? 0 : outcome.error().code;
  if (structured && !outcome) {
    const std::string& message = outcome.error().message;
    const ErrorChunk error{.error = code, .message_length = static_cast<uint16_t>(message.size())};
    return encode_chunk(request, Chunk::kError, encode(error) + message, 0);
  }
  if (structured && request.command == Command::kRead) {
    return request.length == 0
               ? encode_chunk(request, Chunk::kNone, "", 0)
               : encode_chunk(request, Chunk::kData, encode(request.offset), request.length);
  }
  return encode(SimpleReply{.error = code, .cookie = request.cookie});
}

std::string describe_request(const RequestHeader& request) {
  const char* name = name_of(request.command);
  return fmt::format("{} of {} bytes at {}", name != nullptr ? name : "request",
                     uint32_t{request.length}, uint64_t{request.offset});
}

}  // namespace spillway::nbd
