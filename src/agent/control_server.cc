#include "agent/control_server.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr mode_t kSocketMode = 0666;
constexpr Duration kSessionLifetime = 30s;
constexpr ptrdiff_t kMaxUntrustedSessions = 16;

}  // namespace

Result<std::unique_ptr<ControlServer>> ControlServer::open(EventLoop& loop, const Path& socket,
                                                           Handlers handlers) {
  TRY(make_directories(socket.parent_path()));
  std::unique_ptr<ControlServer> server(new ControlServer(loop, std::move(handlers)));
  TRY_ASSIGN(server->listener_,
             LocalListener::open(loop, socket, kSocketMode,
                                 std::bind_front(&ControlServer::accept, server.get())));
  return server;
}

void ControlServer::accept(std::unique_ptr<Stream> stream, const ucred& caller) {
  const SessionId id{accepted_++};
  Session& session = sessions_[id];
  session.pid = caller.pid;
  session.trusted = caller.uid == 0 || caller.uid == ::geteuid();
  session.channel = std::make_unique<ControlChannel>(
      std::move(stream), std::bind_front(&ControlServer::receive, this, id));
  session.expiry = clock_.new_timer([this, id] { sessions_.erase(id); });
  session.expiry->set(clock_.now() + kSessionLifetime);

  const auto is_untrusted = [](const auto& entry) { return !entry.second.trusted; };
  if (!session.trusted && std::ranges::count_if(sessions_, is_untrusted) > kMaxUntrustedSessions) {
    refuse(id, "too many unprivileged callers at once");
  }
}

void ControlServer::receive(SessionId id, const Result<Message>& request) {
  Session& session = sessions_.at(id);
  if (!request) {
    return refuse(id, request.error().message);
  }
  if (std::exchange(session.has_asked, true)) {
    return refuse(id, "a connection takes one request");
  }
  if (!session.trusted && !std::holds_alternative<StatusRequest>(*request)) {
    return refuse(id, "only root and the agent's own user may do that; try sudo");
  }
  if (std::holds_alternative<BorrowRequest>(*request)) {
    handlers_.borrower(std::move(session.channel), session.pid);
    sessions_.erase(id);
    return;
  }
  handlers_.command(*request, [this, id](const Message& answer) {
    if (const auto found = sessions_.find(id); found != sessions_.end()) {
      found->second.channel->send(answer);
    }
  });
}

void ControlServer::refuse(SessionId id, std::string why) {
  sessions_.at(id).channel->send(Refusal{std::move(why)});
  sessions_.erase(id);
}

}  // namespace spillway
