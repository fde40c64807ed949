#include "nbd/server.h"

#include <spdlog/spdlog.h>

namespace spillway::nbd {
namespace {

constexpr mode_t kSocketMode = 0600;
constexpr size_t kMaxConnections = 64;
constexpr size_t kMaxDeparted = 64;

}  // namespace

Result<std::unique_ptr<Server>> Server::open(EventLoop& loop, const Path& socket, PageStore& store,
                                             uint64_t size) {
  std::unique_ptr<Server> server(new Server(loop, store, size));
  const auto accept = [self = server.get()](std::unique_ptr<Stream> stream, const ucred&) {
    self->accept(std::move(stream));
  };
  TRY_ASSIGN(server->listener_, LocalListener::open(loop, socket, kSocketMode, accept));
  return server;
}

void Server::accept(std::unique_ptr<Stream> stream) {
  // Those that have departed hold nothing but their last writes, and the oldest give those up.
  size_t departed = 0;
  for (auto next = connections_.rbegin(); next != connections_.rend(); ++next) {
    if ((*next)->has_departed() && ++departed > kMaxDeparted) {
      (*next)->abandon();
    }
  }
  const bool is_full = connections_.size() - departed == kMaxConnections;
  // One that has not finished its handshake makes way, and has given the device nothing to finish.
  const auto idler = std::ranges::find_if(connections_, [](const auto& connection) {
    return connection->is_negotiating() && !connection->has_departed();
  });
  if (is_full && idler != connections_.end()) {
    connections_.erase(idler);
  } else if (is_full) {
    spdlog::warn("turning an NBD client away: there are {} already", kMaxConnections);
    return;
  }
  const auto entry = connections_.emplace(connections_.end());
  entry->emplace(clock_, std::move(stream), device_, [this, entry] { connections_.erase(entry); });
}

void Server::stop() {
  listener_.reset();
  for (std::optional<Connection>& connection : connections_) {
    connection->hang_up();
  }
}

}  // namespace spillway::nbd
