#include "sim/fleet/links.h"

#include "protocol/channel.h"
#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

constexpr double kHostRate = 25e9 / 8;  // Bytes a second.
constexpr double kOversubscription = 4;
// One simulated batch stands for many real ones, between which a ping would slip. So only the part
// of a link's backlog beyond this delays anything; the rate is capped all the same.
constexpr Duration kBurst = 10ms;

// The window is never full here, so a send is either a greeting or whole frames.
Links::Traffic classify(Bytes bytes) {
  Links::Traffic traffic;
  for (Bytes rest = bytes; !rest.empty();) {
    const auto header = decode<Header>(rest.first(std::min(rest.size(), sizeof(Header))));
    if (!header || Channel::frame_size(*header) > rest.size()) {
      return {.control_bytes = bytes.size(), .control_messages = 1};
    }
    const bool bare_reply = header->kind == Kind::kReply && header->body_size == 0;
    if (header->kind != Kind::kRead && header->kind != Kind::kWrite && !bare_reply) {
      // A request whose reply is bare, like a write's, is charged for that reply too.
      const bool has_bare_reply = header->kind >= Kind::kRelease && header->kind < Kind::kWelcome;
      traffic.control_bytes +=
          Channel::frame_size(*header) + (has_bare_reply ? Channel::frame_size({}) : 0);
      traffic.control_messages += has_bare_reply ? 2 : 1;
    }
    traffic.page_bytes += header->payload_size;
    rest = rest.subspan(Channel::frame_size(*header));
  }
  return traffic;
}

}  // namespace

Links::Links(Cluster& cluster, size_t racks)
    : cluster_(cluster),
      rack_rate_(kHostRate * static_cast<double>(cluster.hosts().size()) /
                 static_cast<double>(racks) / kOversubscription),
      hosts_(cluster.hosts().size()),
      racks_(racks),
      traffic_(hosts_.size()) {
  cluster.world().hold_up = [this](const Machine& from, const Machine& to, Bytes bytes) {
    return carry(cluster_.host_of(from), cluster_.host_of(to), bytes);
  };
}

std::vector<Links::Traffic> Links::take_traffic() {
  return std::exchange(traffic_, std::vector<Traffic>(hosts_.size()));
}

Duration Links::carry(const Host& from, const Host& to, Bytes bytes) {
  const Traffic sent = classify(bytes);
  Traffic& total = traffic_[from.index];
  total.control_bytes += sent.control_bytes;
  total.control_messages += sent.control_messages;
  total.page_bytes += sent.page_bytes;
  if (sent.page_bytes == 0) {
    return {};
  }
  const Instant now = cluster_.world().now();
  Instant through = now;
  const auto queue = [&](Instant& free_at, double rate) {
    const auto takes = 1.0s * static_cast<double>(sent.page_bytes * kScale) / rate;
    free_at = std::max(free_at, now) + std::chrono::duration_cast<Duration>(takes);
    through = std::max(through, free_at - kBurst);
  };
  queue(hosts_[from.index].out_free_at, kHostRate);
  queue(hosts_[to.index].in_free_at, kHostRate);
  if (from.rack != to.rack) {
    total.uplink_bytes += sent.page_bytes;
    queue(racks_[from.rack].out_free_at, rack_rate_);
    queue(racks_[to.rack].in_free_at, rack_rate_);
  }
  return through - now;
}

}  // namespace spillway::sim
