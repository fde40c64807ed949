#include "donor/quotas.h"

#include "base/size.h"

namespace spillway {
namespace {

// A parked slab is released only when its pages have been written to another.
constexpr uint64_t kSlabsForRepair = 2;
constexpr size_t kMaxReleasesQueued = 64;

}  // namespace

Status Quotas::open_connection(const Origin& origin) {
  size_t& connections = accounts_[origin].connections;
  if (connections >= options_.host_connections) {
    return failure("its host has {} connections here already; see host_connections", connections);
  }
  ++connections;
  return {};
}

void Quotas::close_connection(const Origin& origin) {
  --accounts_.at(origin).connections;
}

uint64_t Quotas::room_for(const Tenant& tenant) const {
  const auto found = accounts_.find(tenant.origin);
  const Account account = found == accounts_.end() ? Account() : found->second;
  uint64_t most = options_.host_limit;
  if (account.held_at_park_limit) {
    // It could have come to hold the first of these without passing the limit.
    const uint64_t for_repair =
        std::max(options_.host_park_limit + options_.offer,
                 *account.held_at_park_limit + kSlabsForRepair * options_.slab_size);
    most = tenant.parked_bytes() == 0 ? 0 : std::min(most, for_repair);
  }
  return minus_or_zero(most, account.held_bytes);
}

bool Quotas::floods_the_disk(const Origin& origin, size_t releases_queued) {
  size_t& releases = accounts_[origin].releases;
  releases = std::min(releases, releases_queued);
  return releases > kMaxReleasesQueued;
}

void Quotas::recount(const std::map<Token, Tenant>& tenants) {
  for (auto& [origin, account] : accounts_) {
    account.held_bytes = account.parked_bytes = 0;
  }
  for (const auto& [token, tenant] : tenants) {
    if (!tenant.slabs.empty()) {
      Account& account = accounts_[tenant.origin];
      account.held_bytes += tenant.held_bytes();
      account.parked_bytes += tenant.parked_bytes();
    }
  }
  for (auto& [origin, account] : accounts_) {
    if (account.parked_bytes <= options_.host_park_limit) {
      account.held_at_park_limit.reset();
    } else if (!account.held_at_park_limit) {
      account.held_at_park_limit = account.held_bytes;
    }
  }
  std::erase_if(accounts_, [](const auto& entry) {
    return entry.second.connections == 0 && entry.second.held_bytes == 0;
  });
}

}  // namespace spillway
