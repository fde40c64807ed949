#include "top/sampler.h"

#include <set>

#include "control/targets.h"
#include "os/local_socket.h"
#include "os/tcp.h"
#include "protocol/messages.h"

namespace spillway::top {
namespace {

constexpr size_t kMaxFetches = 512;
// Any user can keep the socket's backlog full.
constexpr Duration kBacklogPatience = 2s;

Result<HostStatus> status_in(const Result<std::string>& line) {
  TRY(line);
  Result<Message> message = decode_message(*line);
  if (!message || !std::holds_alternative<HostStatus>(*message)) {
    return failure("gives no status");
  }
  return std::get<HostStatus>(*std::move(message));
}

std::set<VolumeId> volumes_listed_by(const std::vector<const Sight*>& sights) {
  std::set<VolumeId> listed;
  for (const Sight* sight : sights) {
    for (size_t i = 0; sight->latest && i < sight->latest->status.borrowers.size(); ++i) {
      listed.insert(sight->latest->status.borrowers[i].id);
    }
  }
  listed.erase(VolumeId{});
  return listed;
}

// By the names that donors know them by.
std::set<std::string> hosts_among(const std::vector<const Sight*>& sights) {
  std::set<std::string> hosts;
  for (const Sight* sight : sights) {
    hosts.insert(Name::of_volume("", sight->name).host_part().escaped());
  }
  return hosts;
}

uint64_t unaccounted_at(const Sight& donor, const std::set<VolumeId>& listed) {
  if (!donor.latest) {
    return 0;
  }
  const HostStatus& host = donor.latest->status;
  // This includes the slabs that a restarted donor has yet to read.
  uint64_t bytes = host.donor.lent_bytes + host.donor.parked_bytes;
  for (const Holding& holding : host.holdings) {
    bytes = minus_or_zero(bytes, listed.contains(holding.id) ? holding.bytes : 0);
  }
  return bytes;
}

// Hosts that are made from one image may have one name.
bool may_be_one_host(const Sight& one, const Sight& other) {
  return one.name == other.name &&
         (!one.latest || !other.latest || one.latest->status.listen == other.latest->status.listen);
}

}  // namespace

void Sampler::start_round(Scope scope) {
  fetches_.clear();
  unasked_.clear();
  has_asked_unlisted_ = false;
  if (scope == Scope::kHost) {
    others_.clear();
    unlisted_.clear();
    trouble_.clear();
  }
  const auto go_on = [this, scope](const Result<std::string>& line) {
    record(own_, line);
    if (scope == Scope::kCluster) {
      list_others();
    }
  };
  if (Result<Fd> socket = connect_local(agent_, kBacklogPatience)) {
    fetch(adopt_socket(loop_, *std::move(socket)), encode_message(StatusRequest{}), go_on);
  } else {
    go_on(socket.error().code == EAGAIN ? failure("takes no calls") : failure("has no agent"));
  }
}

std::vector<const Sight*> Sampler::sights() const {
  std::vector<const Sight*> all = {&own_};
  for (const auto& [address, sight] : others_) {
    if (!may_be_one_host(sight, own_)) {
      all.push_back(&sight);
    }
  }
  for (const auto& [address, sight] : unlisted_) {
    const auto is_it = [&unlisted = sight](const Sight* one) {
      return may_be_one_host(*one, unlisted);
    };
    if (sight.latest && std::ranges::none_of(all, is_it)) {
      all.push_back(&sight);
    }
  }
  return all;
}

std::vector<BorrowingHost> Sampler::unseen_borrowers() const {
  const std::vector<const Sight*> all = sights();
  const std::set<std::string> seen = hosts_among(all);
  const std::set<VolumeId> listed = volumes_listed_by(all);
  std::vector<BorrowingHost> unseen;
  for (const Sight* sight : all) {
    // A donor knows a host by the name that it had when its volume called.
    if (unaccounted_at(*sight, listed) == 0) {
      continue;
    }
    for (size_t i = 0; sight->latest && i < sight->latest->status.lent_to.size(); ++i) {
      const BorrowingHost& borrowing = sight->latest->status.lent_to[i];
      if (!seen.contains(borrowing.host) && !others_.contains(borrowing.metrics)) {
        const auto known = std::ranges::find(unseen, borrowing.host, &BorrowingHost::host);
        if (known == unseen.end()) {
          unseen.push_back(borrowing);
        } else {
          known->lent_bytes += borrowing.lent_bytes;
        }
      }
    }
  }
  return unseen;
}

uint64_t Sampler::unaccounted_bytes() const {
  const std::vector<const Sight*> all = sights();
  const std::set<VolumeId> listed = volumes_listed_by(all);
  uint64_t unaccounted = 0;
  for (const Sight* sight : all) {
    unaccounted += unaccounted_at(*sight, listed);
  }
  return unaccounted;
}

uint64_t Sampler::bytes_of_absent_hosts() const {
  std::vector<const Sight*> answering = sights();
  std::erase_if(answering, [](const Sight* sight) { return !sight->latest; });
  const std::set<VolumeId> listed = volumes_listed_by(answering);
  const std::set<std::string> present = hosts_among(answering);
  uint64_t bytes = 0;
  for (const Sight* sight : answering) {
    for (const auto& [id, held, host] : sight->latest->status.holdings) {
      bytes += host.empty() || present.contains(host) || listed.contains(id) ? 0 : held;
    }
  }
  return bytes;
}

void Sampler::fetch(std::unique_ptr<Stream> stream, std::string request, Fetch::Done done) {
  const auto entry = fetches_.emplace(fetches_.end());
  entry->emplace(loop_, std::move(stream), std::move(request),
                 [this, entry, done = std::move(done)](Result<std::string> line) {
                   fetches_.erase(entry);
                   done(std::move(line));
                 });
}

void Sampler::record(Sight& sight, const Result<std::string>& line) {
  sight.earlier = std::exchange(sight.latest, std::nullopt);
  if (Result<HostStatus> status = status_in(line)) {
    sight.name = status->site.host;
    sight.latest = {loop_.now(), *std::move(status)};
  } else {
    sight.trouble = status.error().message;
  }
}

void Sampler::list_others() {
  if (!own_.latest) {
    return take_list(failure("this host's agent is away"));
  }
  const Result<Address> metrics = Address::parse(own_.latest->status.metrics);
  if (!metrics) {
    return take_list(failure("set `metrics` in each agent's configuration"));
  }
  fetch(TcpStream::connect(*metrics, &loop_), http_get("/targets"),
        [this](const Result<std::string>& line) {
          take_list(line ? decode_targets(*line) : line.error().within("this host's agent"));
        });
}

// Without a new list, the old one is still worth asking.
void Sampler::take_list(const Result<std::vector<Address>>& targets) {
  trouble_ = targets ? "" : fmt::format("cannot list the hosts: {}", targets.error().message);
  if (targets && own_.latest->status.peers_stale) {
    trouble_ = "Serf or DNS does not answer, so there may be hosts that are not counted";
  }
  if (targets) {
    std::map<Address, Sight> known = std::exchange(others_, {});
    for (const Address& address : *targets) {
      others_.insert(known.extract(address));
      others_.try_emplace(address, Sight{.name = address.to_string()});
    }
  }
  for (const auto& [address, sight] : others_) {
    unasked_.push_back(address);
  }
  ask_others();
}

void Sampler::ask_others() {
  for (; !unasked_.empty() && fetches_.size() < kMaxFetches; unasked_.pop_back()) {
    fetch(TcpStream::connect(unasked_.back(), &loop_), http_get("/status"),
          [this, address = unasked_.back()](const Result<std::string>& line) {
            record(others_.at(address), line);
            ask_others();
          });
  }
  if (fetches_.empty() && !std::exchange(has_asked_unlisted_, true)) {
    ask_unseen_borrowers();
  }
}

void Sampler::ask_unseen_borrowers() {
  std::map<Address, Sight> known = std::exchange(unlisted_, {});
  for (const BorrowingHost& borrowing : unseen_borrowers()) {
    const Address address = borrowing.metrics;
    if (unlisted_.size() < kMaxFetches && !unlisted_.contains(address)) {
      unlisted_[address] = known[address];
      fetch(TcpStream::connect(address, &loop_), http_get("/status"),
            [this, address](const Result<std::string>& line) {
              record(unlisted_.at(address), line);
            });
    }
  }
}

}  // namespace spillway::top
