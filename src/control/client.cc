#include "control/client.h"

#include "os/local_socket.h"

namespace spillway {
namespace {

Error agent_away(std::string_view how) {
  return {kAgentAway,
          fmt::format("{}. Start one with `spillway agent --config FILE` or `spillway cluster "
                      "up`, and name its socket with --agent or $SPILLWAY_AGENT",
                      how)};
}

}  // namespace

Result<AgentClient> AgentClient::connect(const Path& socket, std::chrono::seconds patience) {
  Result<Fd> connection = connect_to_rightful(socket, patience);
  if (!connection) {
    return agent_away(
        fmt::format("no agent at {} ({})", socket.string(), connection.error().message));
  }
  return AgentClient(socket, *std::move(connection), patience);
}

bool agent_answers(const Path& socket) {
  Result<AgentClient> agent = AgentClient::connect(socket, 5s);
  return agent && agent->ask<HostStatus>(StatusRequest{});
}

Result<Message> AgentClient::exchange(const Message& request) {
  // A failure to send shows as the end of the stream, after any refusal that explains it.
  const std::string line = encode_message(request);
  ::send(socket_.get(), line.data(), line.size(), MSG_NOSIGNAL);
  TRY_ASSIGN(const std::string reply, receive_line());
  TRY_ASSIGN(Message answer, decode_message(reply));
  if (const auto* refusal = std::get_if<Refusal>(&answer)) {
    return Error{refusal->is_temporary ? kNotYet : 0, "the agent refused: " + refusal->error};
  }
  return answer;
}

// The agent says no more until spoken to, so nothing can follow the newline.
Result<std::string> AgentClient::receive_line() {
  std::string line;
  while (!line.ends_with('\n')) {
    std::array<char, 16 * kKiB> buffer;
    const ssize_t got = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (got > 0) {
      line.append(buffer.data(), got);
    } else if (got < 0 && errno == EAGAIN) {
      return Error{kAgentSilent, fmt::format("the agent at {} was silent for {} s; is it paused?",
                                             path_.string(), patience_.count())};
    } else if (got == 0 || errno != EINTR) {
      return agent_away(
          fmt::format("the agent at {} hung up, and its log should say why", path_.string()));
    }
  }
  return line;
}

}  // namespace spillway
