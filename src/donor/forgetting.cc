#include "donor/forgetting.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr size_t kMaxVolumeReports = kMaxWelcomeSize / sizeof(VolumeReport);

VolumeReport report_on(const Tenant& tenant) {
  return {tenant.volume_id, tenant.held_bytes(), tenant.expired ? 1U : 0U};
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

std::vector<VolumeReport> forget_volume(Ledger& ledger, const Name& subject, const Address& caller,
                                        const std::optional<Address>& called) {
  const std::string host = subject.host_part().escaped();
  const bool is_donors_decision =
      called && (caller.ip == called->ip || ledger.env().network.calls_from(caller, *called)) &&
      std::ranges::all_of(list_volumes_of_host(ledger, subject), &VolumeReport::is_silent);
  std::vector<VolumeReport> deleted;
  for (auto& [token, tenant] : ledger.tenants()) {
    if (tenant.host == host && tenant.volume_id == subject.id_part() && tenant.expired &&
        !tenant.slabs.empty() && (is_donors_decision || caller.ip == tenant.origin)) {
      spdlog::warn("told by {} to forget {} of {}: deleting its {}", caller.to_string(),
                   tenant.name, host, format_size(tenant.held_bytes()));
      deleted.push_back(report_on(tenant));
      ledger.drop_all(tenant);
    }
  }
  return deleted;
}

}  // namespace spillway
