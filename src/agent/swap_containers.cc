#include "agent/swap_containers.h"

#include <spdlog/spdlog.h>

#include "adviser/admission.h"
#include "oci/opt_out.h"
#include "swap/folder.h"

namespace spillway {
namespace {

// For a container that discovery has found, and that could not be paged.
constexpr Duration kRetryAttachAfter = 30s;

// A container may ask for a smaller total than the agent would give it, but not for a larger.
Status check_total(const AttachRequest& request, uint32_t total_multiple) {
  if (request.total == 0) {
    return {};
  }
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(request.cgroup));
  const std::optional<uint64_t> limit = adviser::owners_limit_of(cgroup);
  if (limit && request.total < *limit) {
    return failure("the total includes the container's limit of {}, so it cannot be less",
                   format_size(*limit));
  }
  if (limit && total_multiple != 0 && request.total > *limit * total_multiple) {
    return failure("this host allows a total of at most {} times the container's limit of {}",
                   total_multiple, format_size(*limit));
  }
  return {};
}

}  // namespace

SwapContainers::SwapContainers(EventLoop& loop, const AgentConfig& config, SwapHost& swap,
                               LocalLoans& loans, TellAreas tell_areas)
    : clock_(loop),
      config_(config),
      swap_(swap),
      loans_(loans),
      tell_areas_(std::move(tell_areas)),
      adviser_(
          loop, config.socket,
          {config.swap.compressed_tier, config.terms.lends_locally, swap::folder::kHostSettings,
           swap::folder::kOffPid, swap::folder::kUnreadable, [&swap] { return swap.is_on(); }},
          std::bind_front(&SwapContainers::note_loan, this)) {
  swap_.keep_on_while([this] { return !list().empty(); });
  loans_.bound_by_swap([&swap] {
    // Half, since containers go on filling it while their loans come back.
    const uint64_t room = adviser::swap_left_before_shortage() / 2;
    return swap.is_on() ? room : UINT64_MAX;  // To turn it off is no reason to call loans.
  });
  if (!config.swap.modelled &&
      !adviser::find_records(config.socket, adviser::load_released_record).empty()) {
    swap_.need_swap([](const Status&) {});
  }
}

// Such a one does not turn the swap on again. The adviser takes it on when something else has.
bool SwapContainers::is_released(const Path& cgroup) const {
  const std::optional<adviser::Record> left = adviser::load_released_record(cgroup);
  return left && left->agent == adviser::agent_name(config_.socket);
}

Result<adviser::Record> SwapContainers::draft(AttachRequest request, const Terms& terms) const {
  if (request.supervisor == Supervisor::kNone) {
    if (oci::has_opted_out(request.cgroup)) {
      return failure("it says spillway.enable=false");
    }
    TRY(check_total(request, config_.total_multiple));
    request.total_multiple =
        request.resident == 0 && request.total == 0 ? config_.total_multiple : 0;
  }
  return adviser::draft_record(request, terms, config_.socket);
}

Terms SwapContainers::terms_in_force() const {
  Terms terms = config_.terms;
  terms.protection = swap_.in_force().protection().value_or(terms.protection);
  return terms;
}

void SwapContainers::admit(const AttachRequest& request, Done done) {
  if (const Result<adviser::Record> record = draft(request, config_.terms); !record) {
    return done(record.error());
  }
  const Done finish = [this, entry = being_admitted_.insert(request.cgroup),
                       done = std::move(done)](const Status& admitted) {
    being_admitted_.erase(entry);
    done(admitted);
  };
  swap_.need_swap([this, request, finish](const Status& has_swap) {
    const Result<adviser::Record> record =
        has_swap ? draft(request, terms_in_force()) : has_swap.error();
    return record ? adviser_.admit(*record, finish) : finish(record.error());
  });
}

void SwapContainers::admit_if_new(const AttachRequest& request) {
  const Path& cgroup = request.cgroup;
  std::erase_if(retry_at_, [now = clock_.now()](const auto& entry) { return entry.second <= now; });
  // A claim is that of a `run` or an `attach`, which asks for itself.
  if (retry_at_.contains(cgroup) || being_admitted_.contains(cgroup) ||
      adviser::has_record(cgroup) || Cgroup::is_claimed(cgroup) || is_released(cgroup)) {
    return;
  }
  admit(request, [this, cgroup](const Status& admitted) {
    if (std::error_code gone;
        !admitted && std::filesystem::exists(cgroup, gone) && !oci::has_opted_out(cgroup)) {
      spdlog::warn("{} has no swap, and is tried again in {} s: {}", cgroup.string(),
                   kRetryAttachAfter / 1s, admitted.error().message);
      retry_at_[cgroup] = clock_.now() + kRetryAttachAfter;
    }
  });
}

void SwapContainers::note_loan(uint64_t id, const std::string& name,
                               std::optional<LocalLoan> loan) {
  const LocalLoans::Id account{id};
  if (!loan) {
    note_call(id, {});
    return loans_.forget(account);
  }
  loans_.note(account, name, *loan, [this, id](const LoanGrant& grant) {
    note_call(id, grant);
    adviser_.grant(id, grant.bytes);
  });
}

// Loans are sized by what the local disk can take in time, so the areas must turn to it in time.
void SwapContainers::note_call(uint64_t id, const LoanGrant& grant) {
  const bool has_changed = grant.call_is_open ? called_.insert(id).second : called_.erase(id) != 0;
  if (has_changed) {
    tell_areas_({.time_for_donors = grant.time_for_donors,
                 .call_is_open = !called_.empty(),
                 .carries_loans = !called_.empty()});
  }
}

}  // namespace spillway
