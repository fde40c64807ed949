#pragma once

#include <string>

#include "membership/peer_source.h"
#include "os/file.h"
#include "os/scribe.h"

namespace spillway {

// A name with one A or AAAA record for each host, and the port that they all listen on. One answer
// holds 2,300 to 4,000, so there may be several names, with commas between them.
struct DnsName {
  std::string name;
  uint16_t port = 0;

  // Parses "spillway.example.com:7460".
  static Result<DnsName> parse(std::string_view text);

  bool operator==(const DnsName&) const = default;
};

struct DnsOptions {
  DnsName name;
  Duration interval = 30s;
  // Where the last answer is kept, so that an agent can restart while DNS is down.
  Path answer_file;

  bool operator==(const DnsOptions&) const = default;
};

// Waits for the disk.
std::vector<Candidate> saved_dns_answer(const DnsOptions& options);

// Blocks for at most `patience`. Until the first look-up has succeeded, the list is `meanwhile`.
std::unique_ptr<PeerSource> follow_dns(EventLoop& loop, Scribe& scribe, const DnsOptions& options,
                                       std::vector<Candidate> meanwhile, Duration patience,
                                       std::function<void()> on_change);

}  // namespace spillway
