#include "membership/dns.h"

#include <netdb.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <set>

#include "base/text.h"
#include "os/threads.h"

namespace spillway {
namespace {

constexpr Duration kStopCheckInterval = 20ms;

Address address_of(const addrinfo& entry, uint16_t port) {
  if (entry.ai_family == AF_INET) {
    const in_addr& ip = reinterpret_cast<const sockaddr_in*>(entry.ai_addr)->sin_addr;
    return Address::ipv4(ntohl(ip.s_addr), port);
  }
  Address address{.port = port};
  const in6_addr& ip = reinterpret_cast<const sockaddr_in6*>(entry.ai_addr)->sin6_addr;
  std::memcpy(address.ip.data(), &ip, sizeof(ip));
  return address;
}

struct LookUp {
  PeerSource::Answer answer;  // Sorted and distinct.
  std::vector<std::string> names_without_hosts;
};

// Asks the system's resolver, which may block. It fails if that does, or if no name has a host.
LookUp resolve(const DnsName& dns) {
  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_STREAM};
  std::set<Candidate> peers;
  std::vector<std::string> without_hosts;
  const std::vector<std::string_view> names = split(dns.name, ',');
  for (const std::string_view name : names) {
    addrinfo* list = nullptr;
    const int problem = ::getaddrinfo(std::string(name).c_str(), nullptr, &hints, &list);
    if ((problem == EAI_NONAME || problem == EAI_NODATA) &&
        without_hosts.size() + 1 < names.size()) {
      without_hosts.emplace_back(name);
      continue;
    }
    if (problem != 0) {
      return {failure("the look-up of {} failed ({})", name, ::gai_strerror(problem))};
    }
    for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
      peers.insert({.address = address_of(*entry, dns.port)});
    }
    ::freeaddrinfo(list);
  }
  return {std::vector(peers.begin(), peers.end()), without_hosts};
}

std::string to_text(const std::vector<Candidate>& peers) {
  std::string text;
  for (const Candidate& peer : peers) {
    text += peer.address.to_string() + "\n";
  }
  return text;
}

// A look-up cannot be cancelled, so it has a thread that can be left behind.
std::future<LookUp> begin_resolving(const DnsName& dns) {
  std::packaged_task<LookUp()> task([dns] { return resolve(dns); });
  std::future<LookUp> answer = task.get_future();
  try {
    const SignalsBlocked blocked;
    std::thread(std::move(task)).detach();
    return answer;
  } catch (const std::system_error& error) {
    std::promise<LookUp> failed;
    failed.set_value({failure("the look-up could not start ({})", error.what())});
    return failed.get_future();
  }
}

}  // namespace

Result<DnsName> DnsName::parse(std::string_view text) {
  const size_t colon = text.find(':');
  std::string name(text.substr(0, colon));
  std::erase(name, ' ');
  const auto port = parse_number<uint16_t>(colon == text.npos ? "" : text.substr(colon + 1));
  if (split(name, ',').empty() || port.value_or(0) == 0) {
    return failure("'{}' is not a name and a port, such as spillway.example.com:7460", text);
  }
  return DnsName{name, *port};
}

std::vector<Candidate> saved_dns_answer(const DnsOptions& options) {
  std::vector<Candidate> peers;
  const std::string text = read_file(options.answer_file).value_or("");
  for (const std::string_view line : split(text, '\n')) {
    if (const Result<Address> address = Address::parse(line)) {
      peers.push_back({.address = *address});
    }
  }
  return peers;
}

std::unique_ptr<PeerSource> follow_dns(EventLoop& loop, Scribe& scribe, const DnsOptions& options,
                                       std::vector<Candidate> meanwhile, Duration patience,
                                       std::function<void()> on_change) {
  auto source = std::make_unique<PeerSource>(loop, options.name.name, std::move(on_change));
  source->accept(std::move(meanwhile));
  auto first = begin_resolving(options.name).share();
  if (first.wait_for(patience) == std::future_status::ready) {
    source->accept(first.get().answer);
  } else {
    source->accept(failure("the look-up is slow"));
  }
  source->start([&scribe, options, first](const PeerSource::Follower& follower) {
    std::vector<std::string> warned_of;
    for (auto look_up = first; true; look_up = begin_resolving(options.name).share()) {
      while (look_up.wait_for(kStopCheckInterval) != std::future_status::ready) {
        if (follower.stop().stop_requested()) {
          return;
        }
      }
      const auto& [answer, without_hosts] = look_up.get();
      if (answer) {
        scribe.change(options.answer_file, to_text(*answer));
      }
      if (std::exchange(warned_of, without_hosts) != without_hosts && !without_hosts.empty()) {
        spdlog::warn("DNS has no host for {}; using the other names in `dns`",
                     fmt::join(without_hosts, ", "));
      }
      follower.tell(answer);
      if (!follower.sleep(options.interval)) {
        return;
      }
    }
  });
  return source;
}

}  // namespace spillway
