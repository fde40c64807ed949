#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "env/environment.h"

namespace spillway {

// Just enough HTTP to answer a GET from the agent's own loop, once a connection.
class MetricsServer {
 public:
  using Reply = std::function<void(const std::string& text)>;
  struct Page {
    const char* content_type;
    std::function<void(Reply)> collect;
  };
  using Pages = std::map<std::string, Page, std::less<>>;  // By path.

  static Result<std::unique_ptr<MetricsServer>> open(const Environment& env, const Address& address,
                                                     Pages pages);

  Address address() const { return listener_->address(); }

 private:
  enum class Phase : uint8_t { kReading, kWaiting, kCollecting, kWriting };

  struct Scrape {
    std::unique_ptr<Stream> stream;
    std::unique_ptr<Timer> expiry;
    Phase phase = Phase::kReading;
    const Page* page = nullptr;
    std::string text;  // The request so far, and later what is left of the response.

    void respond(std::string_view status, std::string_view type, std::string_view body);
  };

  MetricsServer(Clock& clock, Pages pages) : clock_(clock), pages_(std::move(pages)) {}

  void make_room();
  void accept(std::unique_ptr<Stream> stream);
  void collect(const Page& page);
  // Both return whether the connection should stay open.
  bool read_request(Scrape& scrape);
  static bool write_response(Scrape& scrape);

  Clock& clock_;
  Pages pages_;
  std::set<const Page*> being_collected_;
  std::list<Scrape> scrapes_;  // Oldest first.
  std::unique_ptr<Listener> listener_;
};

}  // namespace spillway
