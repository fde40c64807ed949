#include "nri/connection.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <cstring>

#include "base/size.h"
#include "nri/messages.pb.h"

namespace spillway::nri {
namespace {

constexpr uint32_t kCallsToPlugin = 1;
constexpr uint32_t kCallsToRuntime = 2;
constexpr size_t kPieceHeader = 8;
constexpr size_t kMessageHeader = 10;
constexpr size_t kLargestMessage = 4 * kMiB + kMessageHeader;
constexpr size_t kLargestPieceSent = 4 * kKiB;  // The runtime's reader has room for no more.
constexpr char kRequestType = 1;
constexpr char kResponseType = 2;
constexpr int kUnknownCode = 2;
constexpr int kUnimplementedCode = 12;

std::string encode_number(size_t number) {
  const uint32_t swapped = htonl(static_cast<uint32_t>(number));
  return {reinterpret_cast<const char*>(&swapped), sizeof swapped};
}

uint32_t number_at(const std::string& bytes, size_t offset) {
  uint32_t swapped = 0;
  std::memcpy(&swapped, &bytes[offset], sizeof swapped);
  return ntohl(swapped);
}

Result<std::string> receive_exactly(const Fd& socket, size_t size) {
  if (size > kLargestMessage) {
    return failure("the runtime sent {} at once", format_size(size));
  }
  std::string bytes(size, '\0');
  for (size_t got = 0; got < size;) {
    const ssize_t more = ::recv(socket.get(), &bytes[got], size - got, 0);
    if (more == 0) {
      return failure("the runtime has closed the connection");
    }
    if (more < 0 && errno != EINTR && errno != EAGAIN) {
      return errno_failure("read from the runtime");
    }
    got += std::max<ssize_t>(more, 0);
  }
  return bytes;
}

Status send_message(const Fd& socket, uint32_t stream, uint32_t call, char type,
                    const std::string& body) {
  const std::string message = encode_number(body.size()) + encode_number(call) + type + '\0' + body;
  for (size_t at = 0; at < message.size(); at += kLargestPieceSent) {
    const std::string part = message.substr(at, kLargestPieceSent);
    const std::string piece = encode_number(stream) + encode_number(part.size()) + part;
    if (::send(socket.get(), piece.data(), piece.size(), MSG_NOSIGNAL) != std::ssize(piece)) {
      return errno_failure("write to the runtime");
    }
  }
  return {};
}

Status send_registration(const Fd& socket) {
  wire::Registration registration;
  registration.set_name("spillway");
  registration.set_index("50");
  wire::Request request;
  request.set_service("nri.pkg.api.v1alpha1.Runtime");
  request.set_method("RegisterPlugin");
  request.set_payload(registration.SerializeAsString());
  return send_message(socket, kCallsToRuntime, 1, kRequestType, request.SerializeAsString());
}

Status answer_call(const Fd& socket, uint32_t call, const std::string& body,
                   const Handler& handle) {
  wire::Request request;
  if (!request.ParseFromString(body)) {
    return failure("the runtime sent a malformed call");
  }
  wire::Response response;
  if (const Result<std::string> answer = handle(request.method(), request.payload())) {
    response.set_payload(*answer);
  } else {
    const Error& error = answer.error();
    response.mutable_status()->set_code(error.code == ENOSYS ? kUnimplementedCode : kUnknownCode);
    response.mutable_status()->set_message("spillway: " + error.message);
  }
  return send_message(socket, kCallsToPlugin, call, kResponseType, response.SerializeAsString());
}

}  // namespace

// The answer to the registration is not read, since a runtime that refuses it hangs up.
Error serve_runtime(const Fd& socket, const Handler& handle) {
  TRY(send_registration(socket));
  for (std::string calls; true;) {
    TRY_ASSIGN(const std::string header, receive_exactly(socket, kPieceHeader));
    TRY_ASSIGN(const std::string piece, receive_exactly(socket, number_at(header, 4)));
    if (number_at(header, 0) == kCallsToPlugin) {
      calls += piece;
    }
    while (calls.size() >= kMessageHeader && calls.size() - kMessageHeader >= number_at(calls, 0)) {
      const size_t length = number_at(calls, 0);
      TRY(answer_call(socket, number_at(calls, 4), calls.substr(kMessageHeader, length), handle));
      calls.erase(0, kMessageHeader + length);
    }
  }
}

}  // namespace spillway::nri
