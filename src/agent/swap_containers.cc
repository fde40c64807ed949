#include "agent/swap_containers.h"

#include <spdlog/spdlog.h>

#include "swap/folder.h"
#include "swap/switch.h"

namespace spillway {

SwapContainers::SwapContainers(EventLoop& loop, const AgentConfig& config, SwapHost& swap,
                               LocalLoans& loans, TellAreas tell_areas)
    : config_(config),
      swap_(swap),
      loans_(loans),
      tell_areas_(std::move(tell_areas)),
      monitor_(loop,
               {.agent_socket = config.socket,
                .containers = {config.terms.lends_locally, [&swap] { return swap.takes_pages(); },
                               swap::has_reads_under_way},
                .finder = {config.attach_scope.root, config.total_multiple},
                .unreadable_mark = swap::folder::kUnreadable},
               std::bind_front(&SwapContainers::note_loan, this)) {
  swap_.keep_on_while([this] { return !list().empty(); });
  loans_.bound_by_swap([&swap] {
    // Half, since containers go on filling it while their loans come back.
    const uint64_t room = limits::HostSwap::read().left_before_shortage() / 2;
    return swap.is_on() ? room : UINT64_MAX;  // To turn it off is no reason to call loans.
  });
}

Terms SwapContainers::terms_in_force() const {
  Terms terms = config_.terms;
  terms.protection = swap_.in_force().protection().value_or(terms.protection);
  return terms;
}

void SwapContainers::admit(const AttachRequest& request, Done done) {
  const auto plan = [this, request](const Terms& terms) {
    return monitor::plan_admission(request, terms, config_.total_multiple, config_.socket);
  };
  if (const auto admission = plan(config_.terms); !admission) {
    return done(admission.error());
  }
  swap_.need_swap([this, plan, done = std::move(done)](const Status& has_swap) {
    const Result<monitor::Admission> admission =
        has_swap ? plan(terms_in_force()) : has_swap.error();
    return admission ? monitor_.admit(*admission, done) : done(admission.error());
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
    monitor_.grant(id, grant.bytes);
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
