#include "nri/grant.h"

#include "base/size.h"
#include "limits/allowance.h"

namespace spillway::nri {
namespace {

bool is_in_paged_class(const Applicant& applicant, const NodeSettings& settings) {
  return applicant.is_burstable ? settings.pages_burstable : settings.pages_guaranteed;
}

// A sidecar, which the pod's annotations were not written for.
bool is_passed_over(const Wishes& wishes, uint64_t limit) {
  return !wishes.enabled_by_name && (limit == 0 || limit < wishes.resident);
}

uint64_t largest_total(uint64_t limit, const NodeSettings& settings) {
  return settings.total_multiple == 0 ? kEndless : limit * settings.total_multiple;
}

Status check_sizes(const Wishes& wishes, uint64_t limit, const NodeSettings& settings) {
  if (limit == 0) {
    return failure("a container needs a memory limit to be paged");
  }
  if (wishes.resident >= limit) {
    return failure("spillway.memory must be less than the container's limit of {}",
                   format_size(limit));
  }
  if (wishes.total != 0 && wishes.total <= limit) {
    return failure("spillway.total includes the container's limit of {}, so it must be more",
                   format_size(limit));
  }
  if (wishes.total > largest_total(limit, settings)) {
    return failure("this node allows a total of at most {} times the container's limit of {}",
                   settings.total_multiple, format_size(limit));
  }
  return {};
}

// Pages that have come back keep their slots until half are used. With a resident size, a container
// that runs out of slots still has all of its limit.
uint64_t allowance_for(const Wishes& wishes, uint64_t limit, const NodeSettings& settings) {
  if (wishes.resident != 0) {
    return 2 * minus_or_zero(limit, wishes.resident);
  }
  const uint64_t largest = largest_total(limit, settings);
  if (wishes.total != 0) {
    return limits::allowance_for_total(std::min(wishes.total, largest), limit);
  }
  return largest == kEndless ? kEndless : largest - limit;
}

}  // namespace

Status check_application(const Applicant& applicant, const NodeSettings& settings, bool has_swap) {
  TRY_ASSIGN(const Wishes wishes, read_wishes(applicant.annotations, applicant.container));
  const bool by_class = is_in_paged_class(applicant, settings);
  if (wishes.lacks_enable && !by_class) {
    return failure(R"(the pod's annotations do nothing without spillway.enable: "true")");
  }
  if (!wishes.enabled.value_or(by_class) || is_passed_over(wishes, applicant.limit)) {
    return {};
  }
  TRY(check_sizes(wishes, applicant.limit, settings));
  if (wishes.protection && wishes.protection->spare > settings.protection.spare) {
    return failure("protection is the node's, and its {} survives fewer failures than {}",
                   settings.protection.to_string(), wishes.protection->to_string());
  }
  if (wishes.enabled && !has_swap) {
    return failure("this node's swap is off; if it stays so, `spillway doctor` there says why");
  }
  return {};
}

std::optional<Grant> grant_for(const Applicant& applicant, const NodeSettings& settings) {
  const Result<Wishes> wishes = read_wishes(applicant.annotations, applicant.container);
  if (wishes && wishes->enabled == false) {
    return Grant{};
  }
  if (!wishes || !wishes->enabled.value_or(is_in_paged_class(applicant, settings)) ||
      applicant.limit == 0) {
    return std::nullopt;
  }
  return Grant{.allowance = allowance_for(*wishes, applicant.limit, settings),
               .resident = wishes->resident,
               .total = wishes->total};
}

}  // namespace spillway::nri
