#include "donor/forgetting.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "protocol/operator_key.h"

namespace spillway {
namespace {

constexpr size_t kMaxVolumeReports = kMaxWelcomeSize / sizeof(VolumeReport);
constexpr size_t kMaxAgentReports = 256;

VolumeReport report_on(const Tenant& tenant) {
  return {tenant.volume_id, tenant.held_bytes(), tenant.expired ? 1U : 0U};
}

std::vector<VolumeReport> forget(Ledger& ledger, const std::string& host, VolumeId volume) {
  std::vector<VolumeReport> deleted;
  for (auto& [token, tenant] : ledger.tenants()) {
    if (tenant.host == host && tenant.volume_id == volume && tenant.expired &&
        !tenant.slabs.empty()) {
      spdlog::warn("told to forget {} of {}: deleting its {}", tenant.name, host,
                   format_size(tenant.held_bytes()));
      deleted.push_back(report_on(tenant));
      ledger.drop_all(tenant);
    }
  }
  return deleted;
}

// Checks one signature at most, since the caller has been given time for no more.
std::vector<VolumeReport> obey_operator(Ledger& ledger, const OperatorsRelease& release) {
  const auto named = std::ranges::find_if(ledger.tenants(), [&](const auto& entry) {
    return entry.second.volume_id == release.volume && !entry.second.slabs.empty();
  });
  if (named == ledger.tenants().end() ||
      !release.is_genuine(ledger.options().operator_key, named->second.host)) {
    return {};
  }
  return forget(ledger, std::string(named->second.host), release.volume);
}

}  // namespace

std::vector<VolumeReport> list_volumes_of_host(const Ledger& ledger, const Name& subject) {
  if (const auto& is_own = ledger.options().is_own_volume;
      is_own && subject.id_part() != VolumeId{} && is_own(subject.id_part())) {
    return {{.volume = subject.id_part()}};
  }
  const std::string host = subject.host_part().escaped();
  std::vector<VolumeReport> volumes;
  for (const auto& [token, tenant] : ledger.tenants()) {
    if (tenant.host == host && (!tenant.slabs.empty() || tenant.owner != nullptr)) {
      volumes.push_back(report_on(tenant));
    }
  }
  std::ranges::stable_sort(volumes, {}, &VolumeReport::is_silent);
  volumes.resize(std::min(volumes.size(), kMaxVolumeReports));
  return volumes;
}

std::vector<Address> list_agents_of_host(const Ledger& ledger, const Name& subject) {
  const std::string host = subject.host_part().escaped();
  std::set<Address> agents;
  for (const auto& [token, tenant] : ledger.tenants()) {
    if (tenant.host == host && !tenant.slabs.empty() && tenant.agent.port != 0 &&
        agents.size() < kMaxAgentReports) {
      agents.insert(tenant.agent_to_call());
    }
  }
  return {agents.begin(), agents.end()};
}

std::vector<VolumeReport> forget_volume(Ledger& ledger, const Name& subject) {
  return forget(ledger, subject.host_part().escaped(), subject.id_part());
}

Result<std::vector<VolumeReport>> obey_release(Ledger& ledger, const SignedRelease& release) {
  if (const std::optional<OperatorsRelease> order = OperatorsRelease::in(release)) {
    return obey_operator(ledger, *order);
  }
  std::vector<VolumeReport> freed;
  for (auto& [token, tenant] : ledger.tenants()) {
    if (tenant.key != release.volume || tenant.slabs.empty()) {
      continue;
    }
    if (freed.empty() && !release.is_genuine()) {
      return failure("it relayed a release whose signature is wrong, or this host is in FIPS mode");
    }
    spdlog::info("{} of {} has signed a release: deleting its {}", tenant.name, tenant.host,
                 format_size(tenant.held_bytes()));
    freed.push_back(report_on(tenant));
    // Its owner, if connected, must not go on counting on them.
    for (auto& [id, slab] : tenant.slabs) {
      ledger.set_standing(slab, Standing::kGone);
    }
    ledger.release_all(tenant);
  }
  freed.resize(std::min(freed.size(), kMaxVolumeReports));
  return freed;
}

}  // namespace spillway
