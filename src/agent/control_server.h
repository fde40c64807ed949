#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/control_channel.h"
#include "os/local_socket.h"

namespace spillway {

// The agent's Unix socket. Anybody may ask for the status. Everything else, and above all the terms
// with their secret, is for root and the agent's own user, as the kernel identifies them.
class ControlServer {
 public:
  // Harmless to call after the caller has gone.
  using Reply = std::function<void(const Message&)>;

  struct Handlers {
    std::function<void(const Message& request, const Reply& reply)> command;
    std::function<void(std::unique_ptr<ControlChannel>, pid_t)> borrower;
  };

  static Result<std::unique_ptr<ControlServer>> open(EventLoop& loop, const Path& socket,
                                                     Handlers handlers);
  // One that does not listen, and serves only the callers that it is given.
  ControlServer(Clock& clock, Handlers handlers) : clock_(clock), handlers_(std::move(handlers)) {}

  void accept(std::unique_ptr<Stream> stream, const ucred& caller);

 private:
  enum class SessionId : uint64_t {};

  struct Session {
    pid_t pid;
    uid_t user;
    bool trusted;
    bool has_asked = false;
    bool awaits_shared_status = false;
    std::unique_ptr<ControlChannel> channel;
    std::unique_ptr<Timer> expiry;
  };

  void bound_untrusted();
  void receive(SessionId id, const Result<Message>& request);
  void share_status();
  void reply(SessionId id, const Message& answer);
  void refuse(SessionId id, std::string why);

  Clock& clock_;
  Handlers handlers_;
  std::map<SessionId, Session> sessions_;
  uint64_t accepted_ = 0;
  bool is_sharing_status_ = false;
  std::unique_ptr<LocalListener> listener_;
};

}  // namespace spillway
