#include "agent/metrics_server.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr size_t kMaxScrapes = 32;
constexpr size_t kMaxRequest = 8 * kKiB;
constexpr Duration kScrapeLifetime = 10s;

// Empty unless the request is a GET.
std::string_view path_asked_for(std::string_view request) {
  constexpr std::string_view kGet = "GET ";
  const std::string_view rest = request.starts_with(kGet) ? request.substr(kGet.size()) : "";
  return rest.substr(0, rest.find_first_of(" ?"));
}

}  // namespace

Result<std::unique_ptr<MetricsServer>> MetricsServer::open(const Environment& env,
                                                           const Address& address, Pages pages) {
  std::unique_ptr<MetricsServer> server(new MetricsServer(env.clock, std::move(pages)));
  TRY_ASSIGN(server->listener_,
             env.network.listen(address, std::bind_front(&MetricsServer::accept, server.get())));
  return server;
}

// So that nobody can lock Prometheus out, the address with the most connections loses one: its
// oldest that has asked for nothing, or else its oldest.
void MetricsServer::make_room() {
  std::map<decltype(Address::ip), size_t> counts;
  for (const Scrape& scrape : scrapes_) {
    ++counts[scrape.stream->peer().ip];
  }
  scrapes_.erase(std::ranges::max_element(scrapes_, {}, [&](const Scrape& scrape) {
    return std::pair(counts[scrape.stream->peer().ip], scrape.phase == Phase::kReading);
  }));
}

void MetricsServer::accept(std::unique_ptr<Stream> stream) {
  if (scrapes_.size() == kMaxScrapes) {
    make_room();
  }
  const auto entry = scrapes_.emplace(scrapes_.end());
  Scrape& scrape = *entry;
  scrape.expiry = clock_.new_timer([this, entry] { scrapes_.erase(entry); });
  scrape.expiry->set(clock_.now() + kScrapeLifetime);
  scrape.stream = std::move(stream);
  scrape.stream->on_ready([this, entry, &scrape] {
    const bool stays_open = (scrape.phase == Phase::kReading && read_request(scrape)) ||
                            (scrape.phase == Phase::kWriting && write_response(scrape));
    if (!stays_open) {
      scrapes_.erase(entry);
    }
  });
}

bool MetricsServer::read_request(Scrape& scrape) {
  std::array<char, kMaxRequest> buffer;
  const iovec part{buffer.data(), buffer.size()};
  const StreamProgress progress = scrape.stream->receive({&part, 1});
  const std::string& request = scrape.text.append(buffer.data(), progress.bytes);
  if (request.find("\r\n\r\n") == std::string::npos) {
    return progress.state == StreamState::kOpen && request.size() < kMaxRequest;
  }
  const auto page = pages_.find(path_asked_for(request));
  if (page == pages_.end()) {
    scrape.respond("404 Not Found", "text/plain", "Try GET /metrics.\n");
    return true;
  }
  scrape.phase = Phase::kWaiting;
  scrape.page = &page->second;
  scrape.stream->want(/*to_receive=*/false, /*to_send=*/false);
  collect(page->second);
  return true;
}

// One collection of a page runs at a time, for all who asked before it began. So a stranger can
// queue no more work than that, however many requests it sends.
void MetricsServer::collect(const Page& page) {
  const auto waits = [&](const Scrape& scrape) {
    return scrape.page == &page && scrape.phase == Phase::kWaiting;
  };
  if (std::ranges::none_of(scrapes_, waits) || !being_collected_.insert(&page).second) {
    return;
  }
  for (Scrape& scrape : scrapes_) {
    scrape.phase = waits(scrape) ? Phase::kCollecting : scrape.phase;
  }
  page.collect([this, &page](const std::string& text) {
    for (Scrape& scrape : scrapes_) {
      if (scrape.page == &page && scrape.phase == Phase::kCollecting) {
        scrape.respond("200 OK", page.content_type, text);
      }
    }
    being_collected_.erase(&page);
    collect(page);
  });
}

void MetricsServer::Scrape::respond(std::string_view status, std::string_view type,
                                    std::string_view body) {
  phase = Phase::kWriting;
  text = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      status, type, body.size(), body);
  stream->want(/*to_receive=*/false, /*to_send=*/true);
}

bool MetricsServer::write_response(Scrape& scrape) {
  const iovec part{scrape.text.data(), scrape.text.size()};
  const StreamProgress progress = scrape.stream->send({&part, 1});
  scrape.text.erase(0, progress.bytes);
  return progress.state == StreamState::kOpen && !scrape.text.empty();
}

}  // namespace spillway
