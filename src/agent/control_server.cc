#include "agent/control_server.h"

#include <algorithm>

#include "os/limits.h"

namespace spillway {
namespace {

constexpr mode_t kSocketMode = 0666;
constexpr Duration kSessionLifetime = 30s;
constexpr size_t kMaxUntrustedSessions = 16;
// Parsing takes the donor's own thread, and JSON can take a hundred times its size in memory.
constexpr size_t kLongestUntrustedMessage = 1 * kKiB;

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
  session.user = caller.uid;
  session.trusted = is_trusted(caller);
  session.channel = std::make_unique<ControlChannel>(
      std::move(stream), std::bind_front(&ControlServer::receive, this, id),
      session.trusted ? ControlChannel::kMaxBuffered : kLongestUntrustedMessage);
  session.expiry = clock_.new_timer([this, id] { sessions_.erase(id); });
  session.expiry->set(clock_.now() + kSessionLifetime);
  if (!session.trusted) {
    bound_untrusted();
  }
}

// The user with the most sessions loses the oldest, so no user can keep another out.
void ControlServer::bound_untrusted() {
  std::map<uid_t, std::vector<SessionId>> by_user;
  size_t total = 0;
  for (const auto& [id, session] : sessions_) {
    if (!session.trusted) {
      by_user[session.user].push_back(id);
      ++total;
    }
  }
  if (total > kMaxUntrustedSessions) {
    const auto most = std::ranges::max_element(
        by_user, std::less(), [](const auto& entry) { return entry.second.size(); });
    refuse(most->second.front(), "too many unprivileged callers at once");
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
  if (!session.trusted) {
    if (!std::holds_alternative<StatusRequest>(*request)) {
      return refuse(id, "only root and the agent's own user may do that; try sudo");
    }
    session.awaits_shared_status = true;
    return share_status();
  }
  if (const auto* borrow = std::get_if<BorrowRequest>(&*request)) {
    if (!borrow->marker.empty() && ::access(borrow->marker.c_str(), F_OK) != 0) {
      return refuse(id,
                    "it cannot see the state folder, so it could not tell when that is deleted");
    }
    if (is_short_of_descriptors()) {
      return refuse(id, "it is short of descriptors; raise its `ulimit -Hn`");
    }
    handlers_.borrower(std::move(session.channel), session.pid);
    sessions_.erase(id);
    return;
  }
  handlers_.command(*request, std::bind_front(&ControlServer::reply, this, id));
}

// One status is collected at a time for all untrusted callers who asked before it began. So they
// can queue no more work than that, however many requests they send.
void ControlServer::share_status() {
  if (is_sharing_status_) {
    return;
  }
  std::vector<SessionId> callers;
  for (auto& [id, session] : sessions_) {
    if (std::exchange(session.awaits_shared_status, false)) {
      callers.push_back(id);
    }
  }
  is_sharing_status_ = !callers.empty();
  if (is_sharing_status_) {
    handlers_.command(StatusRequest{}, [this, callers](const Message& answer) {
      std::ranges::for_each(callers, [&](SessionId id) { reply(id, answer); });
      is_sharing_status_ = false;
      share_status();
    });
  }
}

void ControlServer::reply(SessionId id, const Message& answer) {
  if (const auto found = sessions_.find(id); found != sessions_.end()) {
    found->second.channel->send(answer);
  }
}

void ControlServer::refuse(SessionId id, std::string why) {
  sessions_.at(id).channel->send(Refusal{std::move(why)});
  sessions_.erase(id);
}

}  // namespace spillway
