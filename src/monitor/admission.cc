#include "monitor/admission.h"

#include "engine/attaching.h"
#include "limits/allowance.h"
#include "limits/meter.h"
#include "limits/opt_in.h"

namespace spillway::monitor {
namespace {

constexpr uint64_t kNotAsked = INT64_MAX;

Status check_protection(const std::string& asked, const Protection& hosts) {
  if (asked.empty()) {
    return {};
  }
  TRY_ASSIGN(const Protection protection, Protection::parse(asked));
  if (protection.spare > hosts.spare) {
    return failure(
        "protection is the host's, and this host's {} survives fewer "
        "failures than {}; raise `protection` in the agent's settings, and restart it. If the swap "
        "is in use, that applies only after `spillway swap off`",
        hosts.to_string(), protection.to_string());
  }
  return {};
}

Status check_limit(const char* setting, uint64_t asked, uint64_t hosts) {
  if (asked != kNotAsked && asked > hosts) {
    return failure("all containers share the host's `{}` of {}, which is less than {}", setting,
                   format_size(hosts), format_size(asked));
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

// NRI may ask for a smaller total than the agent would give, but not for a larger.
Status check_terms(const AttachRequest& request, const Cgroup& cgroup, uint64_t limit,
                   uint32_t total_multiple) {
  const bool is_supervised = request.supervisor != Supervisor::kNone;
  if (cgroup.version() == 1 && !is_supervised) {
    return failure("on cgroup v1 only `spillway run` and `spillway attach` can page a container");
  }
  if (cgroup.version() == 1 && request.resident != 0) {
    return failure("a resident size needs cgroup v2; on v1, lower the limit and give --total");
  }
  if (!is_supervised && total_multiple != 0 && request.total > limit * total_multiple) {
    return failure("this host allows a total of at most {} times the container's limit of {}",
                   total_multiple, format_size(limit));
  }
  return engine::Sizes{request.total, request.total_multiple, request.resident}.check(limit);
}

// Cgroup v1 counts each page once, wherever it is. A quota bounds what is in swap, and not the
// total.
std::optional<uint64_t> choose_allowance(const AttachRequest& request, const Cgroup& cgroup,
                                         uint64_t limit, uint64_t own, uint64_t quota,
                                         uint32_t total_multiple) {
  const uint64_t total = std::max(request.total, limit * request.total_multiple);
  if (total != 0 && cgroup.version() == 2) {
    return std::min(limits::allowance_for_total(total, limit), round_up(2 * quota, kPageSize));
  }
  const uint64_t overrun = std::min(total != 0 ? total - limit : Cgroup::kUnlimited, quota);
  if (overrun < Cgroup::kUnlimited) {
    return round_up(2 * overrun, kPageSize);
  }
  if (own != 0 && own < Cgroup::kUnlimited) {
    return std::nullopt;
  }
  if (request.resident != 0) {
    return limit;
  }
  return default_allowance(limit, request.supervisor == Supervisor::kNone ? total_multiple : 0);
}

}  // namespace

uint64_t default_allowance(uint64_t limit, uint32_t total_multiple) {
  return total_multiple == 0 ? Cgroup::kUnlimited : limit * (total_multiple - 1);
}

Result<Admission> plan_admission(const AttachRequest& request, const Terms& terms,
                                 uint32_t total_multiple, const Path& agent_socket) {
  TRY(check_protection(request.protection, terms.protection));
  TRY(check_limit("borrow_limit", request.borrow_limit, terms.borrow_limit));
  TRY(check_limit("disk_limit", request.disk_limit, terms.system.disk_limit));
  std::error_code error;
  const Path path = std::filesystem::canonical(request.cgroup, error);
  if (error) {
    return failure("find the cgroup {}: {}", request.cgroup.string(), error.message());
  }
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(path));
  TRY_ASSIGN(const limits::Meter meter, limits::Meter::open(cgroup));
  TRY(limits::check_swap_is_allowed_above(path));

  // A container that is paged already loses none of its terms to a request that names no others.
  limits::Label label = limits::read_label(path).value_or(limits::Label());
  if (label.is_job()) {
    return Admission{path, label};
  }
  TRY_ASSIGN(const uint64_t limit, engine::limit_of(cgroup));
  TRY(check_terms(request, cgroup, limit, total_multiple));
  label.agent = limits::agent_name(agent_socket);
  label.supervisor = request.supervisor;
  label.pod = request.pod.empty() ? label.pod : request.pod;
  label.name = engine::container_name(request.name, label.pod, path);
  const uint64_t quota = swap_quota_for(request, terms);
  if (label.is_job()) {
    const uint64_t total =
        std::min(request.total != 0 ? request.total : Cgroup::kUnlimited, limit + quota);
    label.resident = limit;
    label.total = total < Cgroup::kUnlimited ? total : 0;
    return Admission{path, label};
  }
  label.resident = request.resident != 0 ? round_down(request.resident, kPageSize) : label.resident;
  return Admission{
      path, label,
      choose_allowance(request, cgroup, limit, meter.allowance(limit), quota, total_multiple)};
}

}  // namespace spillway::monitor
