#include "donor/quotas.h"

#include "base/size.h"

namespace spillway {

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

uint64_t Quotas::room_for(const Origin& origin) const {
  const auto found = accounts_.find(origin);
  const Account account = found == accounts_.end() ? Account() : found->second;
  if (account.parked_bytes > options_.host_park_limit) {
    return 0;
  }
  return minus_or_zero(options_.host_limit, account.held_bytes);
}

void Quotas::recount(const std::map<Token, Tenant>& tenants) {
  for (auto& [origin, account] : accounts_) {
    account.held_bytes = account.parked_bytes = 0;
  }
  for (const auto& [token, tenant] : tenants) {
    if (!tenant.slabs.empty() && !tenant.is_presumed_dead()) {
      Account& account = accounts_[tenant.origin];
      account.held_bytes += tenant.slabs.size() * options_.slab_size;
      account.parked_bytes += (tenant.slabs.size() - tenant.slabs_in_memory()) * options_.slab_size;
    }
  }
  std::erase_if(accounts_, [](const auto& entry) {
    return entry.second.connections == 0 && entry.second.held_bytes == 0;
  });
}

}  // namespace spillway
