#include "agent/metrics_server.h"

namespace spillway {
namespace {

constexpr size_t kMaxScrapes = 32;
constexpr size_t kMaxRequest = 8 * kKiB;
constexpr Duration kScrapeLifetime = 10s;

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::open(const Environment& env,
                                                           const Address& address,
                                                           Collector collect) {
  std::unique_ptr<MetricsServer> server(new MetricsServer(env.clock, std::move(collect)));
  TRY_ASSIGN(server->listener_,
             env.network.listen(address, std::bind_front(&MetricsServer::accept, server.get())));
  return server;
}

void MetricsServer::accept(std::unique_ptr<Stream> stream) {
  if (scrapes_.size() == kMaxScrapes) {
    scrapes_.pop_front();  // So that idle connections can't lock Prometheus out.
  }
  const auto entry = scrapes_.insert(scrapes_.end(), std::make_shared<Scrape>());
  Scrape& scrape = **entry;
  scrape.expiry = clock_.new_timer([this, entry] { scrapes_.erase(entry); });
  scrape.expiry->set(clock_.now() + kScrapeLifetime);
  scrape.stream = std::move(stream);
  scrape.stream->on_ready([this, entry, &scrape] {
    const bool stays_open = (scrape.phase == Phase::kReading && read_request(*entry)) ||
                            (scrape.phase == Phase::kWriting && write_response(scrape));
    if (!stays_open) {
      scrapes_.erase(entry);
    }
  });
}

bool MetricsServer::read_request(const std::shared_ptr<Scrape>& scrape) {
  std::array<char, kMaxRequest> buffer;
  const iovec part{buffer.data(), buffer.size()};
  const Transfer transfer = scrape->stream->receive({&part, 1});
  const std::string& request = scrape->text.append(buffer.data(), transfer.bytes);
  if (request.find("\r\n\r\n") == std::string::npos) {
    return transfer.state == StreamState::kOpen && request.size() < kMaxRequest;
  }
  if (!request.starts_with("GET /metrics ") && !request.starts_with("GET /metrics?")) {
    scrape->respond("404 Not Found", "Only GET /metrics is served here.\n");
    return true;
  }
  scrape->phase = Phase::kCollecting;
  scrape->stream->want(/*to_receive=*/false, /*to_send=*/false);
  collect_([weak = std::weak_ptr(scrape)](const std::string& text) {
    if (const auto waiting = weak.lock()) {
      waiting->respond("200 OK", text);
    }
  });
  return true;
}

void MetricsServer::Scrape::respond(std::string_view status, std::string_view body) {
  phase = Phase::kWriting;
  text = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, body.size(), body);
  stream->want(/*to_receive=*/false, /*to_send=*/true);
}

bool MetricsServer::write_response(Scrape& scrape) {
  const iovec part{scrape.text.data(), scrape.text.size()};
  const Transfer transfer = scrape.stream->send({&part, 1});
  scrape.text.erase(0, transfer.bytes);
  return transfer.state == StreamState::kOpen && !scrape.text.empty();
}

}  // namespace spillway
