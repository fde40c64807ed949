#pragma once

#include <thread>

#include "control/messages.h"
#include "os/fd.h"

namespace spillway {

// The code of an error that a restart of the agent would explain.
constexpr int kAgentAway = ECONNREFUSED;
// That of a request which was not answered in time.
constexpr int kAgentSilent = ETIMEDOUT;

// A job must not fail for being started in the middle of a rolling restart.
constexpr Duration kRestartPatience = 2s;
constexpr Duration kReconnectInterval = 250ms;

// Repeats an attempt, which gives a Status or a Result, while a restart would explain its failure.
auto despite_restart(const auto& attempt) {
  const Instant deadline = monotonic_now() + kRestartPatience;
  for (;; std::this_thread::sleep_for(kReconnectInterval)) {
    auto outcome = attempt();
    if (outcome || outcome.error().code != kAgentAway || monotonic_now() >= deadline) {
      return outcome;
    }
  }
}

// A blocking conversation with the host's agent. Errors give the remedy.
class AgentClient {
 public:
  static Result<AgentClient> connect(const Path& socket, std::chrono::seconds patience = 20s);

  // A Refusal becomes the error.
  template <typename Answer>
  Result<Answer> ask(const Message& request) {
    TRY_ASSIGN(Message answer, exchange(request));
    if (!std::holds_alternative<Answer>(answer)) {
      return failure("the agent at {} gave an answer of the wrong kind", path_.string());
    }
    return std::get<Answer>(std::move(answer));
  }

  // For going on without blocking.
  Fd release() && { return std::move(socket_); }

 private:
  AgentClient(Path path, Fd socket, std::chrono::seconds patience)
      : path_(std::move(path)), socket_(std::move(socket)), patience_(patience) {}

  Result<Message> exchange(const Message& request);
  Result<std::string> receive_line();

  Path path_;
  Fd socket_;
  std::chrono::seconds patience_;
};

bool agent_answers(const Path& socket);

template <typename Answer>
Result<Answer> ask_agent(const Path& socket, const Message& request) {
  TRY_ASSIGN(AgentClient agent, AgentClient::connect(socket));
  return agent.ask<Answer>(request);
}

// The same, but a restart of the agent is waited for, and so is an agent that is still at work on
// the request, as when it has to turn swap on, or cannot grant it yet. The request may then arrive
// more than once.
template <typename Answer>
Result<Answer> ask_restarting_agent(const Path& socket, const Message& request) {
  constexpr int kMostRounds = 5;
  for (int round = 0;;) {
    Result<Answer> answer = despite_restart([&] { return ask_agent<Answer>(socket, request); });
    if (!answer && answer.error().code == kNotYet) {
      std::this_thread::sleep_for(kReconnectInterval);
    } else if (answer || answer.error().code != kAgentSilent || ++round == kMostRounds ||
               !agent_answers(socket)) {
      return answer;
    }
  }
}

}  // namespace spillway
