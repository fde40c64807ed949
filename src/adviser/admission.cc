#include "adviser/admission.h"

#include "engine/attaching.h"
#include "oci/bundle.h"

namespace spillway::adviser {
namespace {

constexpr uint64_t kNotAsked = INT64_MAX;

Status check_protection(const std::string& asked, const Protection& hosts) {
  if (asked.empty()) {
    return {};
  }
  TRY_ASSIGN(const Protection protection, Protection::parse(asked));
  if (protection.spare > hosts.spare) {
    return failure(
        "under the swap engine protection is the host's, and this host's {} survives fewer "
        "failures than {}; raise `protection` in the agent's settings, and restart it. If the swap "
        "is in use, that applies only after `spillway swap off`",
        hosts.to_string(), protection.to_string());
  }
  return {};
}

Status check_limit(const char* setting, uint64_t asked, uint64_t hosts) {
  if (asked != kNotAsked && asked > hosts) {
    return failure(
        "under the swap engine all containers share the host's `{}` of {}, which is less than {}",
        setting, format_size(hosts), format_size(asked));
  }
  return {};
}

// A swap device cannot tell whose page it is given, so only the sum of the two limits can be held.
uint64_t swap_quota_for(const AttachRequest& request, const Terms& terms) {
  if (request.borrow_limit == kNotAsked && request.disk_limit == kNotAsked) {
    return Cgroup::kUnlimited;
  }
  const uint64_t with_donors = std::min(request.borrow_limit, terms.borrow_limit) /
                               terms.protection.width() * terms.protection.data;
  return std::min(with_donors + std::min(request.disk_limit, terms.system.disk_limit),
                  Cgroup::kUnlimited);
}

}  // namespace

Result<Record> draft_record(const AttachRequest& request, const Terms& terms,
                            const Path& agent_socket) {
  TRY(check_protection(request.protection, terms.protection));
  TRY(check_limit("borrow_limit", request.borrow_limit, terms.borrow_limit));
  TRY(check_limit("disk_limit", request.disk_limit, terms.system.disk_limit));
  std::error_code error;
  const Path cgroup = std::filesystem::canonical(request.cgroup, error);
  if (error) {
    return failure("find the cgroup {}: {}", request.cgroup.string(), error.message());
  }
  TRY_ASSIGN(const oci::Bundle bundle,
             request.bundle.empty() ? oci::Bundle() : oci::read_bundle(request.bundle));
  const PodContainer pod = oci::read_pod_container(bundle.annotations);
  return Record{.agent = agent_name(agent_socket),
                .cgroup = cgroup,
                .name = engine::container_name(request.name, pod, cgroup),
                .pod = pod,
                .termination_log = bundle.termination_log,
                .supervisor = request.supervisor,
                .sizes = {request.total, request.total_multiple, request.resident},
                .swap_quota = swap_quota_for(request, terms)};
}

}  // namespace spillway::adviser
