#include "swap/pool_room.h"

#include <map>

#include "control/client.h"
#include "control/probe.h"

namespace spillway::swap {
namespace {

// No host takes two slabs of one stripe, so the roomiest may have more than can be used.
Result<uint64_t> ask_for_room_to_lease(const Terms& terms, unsigned width) {
  TRY_ASSIGN(const std::vector<Probe> probes, probe_peers(terms));
  std::map<std::string, uint64_t> hosts;
  for (const Probe& probe : probes) {
    hosts[probe.site.host] = round_down(probe.load.room, terms.slab_size);
  }
  hosts.erase(terms.system.site.host);
  std::vector<uint64_t> rooms(width);
  uint64_t rest = 0;
  for (const auto& [host, room] : hosts) {
    rooms.push_back(room);
    rest += room;
  }
  std::ranges::sort(rooms, std::greater());
  uint64_t for_each_member = UINT64_MAX;
  for (unsigned taken = 0; taken < width; rest -= rooms[taken++]) {
    for_each_member = std::min(for_each_member, rest / (width - taken));
  }
  return for_each_member * width;
}

}  // namespace

Result<uint64_t> estimate_pool_room(const Settings& settings, uint64_t wanted) {
  const auto connect = [&] { return AgentClient::connect(settings.agent_socket, 2s); };
  TRY_ASSIGN(AgentClient first, connect());
  TRY_ASSIGN(const HostStatus status, first.ask<HostStatus>(StatusRequest{}));
  VolumeStats areas;
  for (const BorrowerStatus& borrower : status.borrowers) {
    if (borrower.name.starts_with(kAreaNamePrefix)) {
      areas.remote_bytes += borrower.volume.remote_bytes;
      areas.leased_bytes += borrower.volume.leased_bytes;
      areas.disk_bytes += borrower.volume.disk_bytes;
      areas.waiting_for_room |= borrower.volume.waiting_for_room;
    }
  }
  if (areas.waiting_for_room) {
    return 0;
  }
  TRY_ASSIGN(AgentClient second, connect());
  TRY_ASSIGN(const Terms terms, second.ask<Terms>(BorrowRequest{}));
  const uint64_t on_disk = minus_or_zero(terms.system.disk_limit, areas.disk_bytes);
  if (on_disk >= wanted) {
    return on_disk;
  }
  const Protection shape = settings.protection().value_or(terms.protection);
  TRY_ASSIGN(const uint64_t to_lease, ask_for_room_to_lease(terms, shape.width()));
  const uint64_t slabs = std::min(areas.leased_bytes + to_lease, terms.borrow_limit);
  return on_disk + minus_or_zero(slabs / shape.width() * shape.data, areas.remote_bytes);
}

}  // namespace spillway::swap
