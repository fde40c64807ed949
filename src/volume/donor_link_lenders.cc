// How a link tells who has answered. Only the host that lent a slab can say that it is gone: one
// that has its address, for a while or for good, knows nothing of it.

#include <spdlog/spdlog.h>

#include "volume/donor_link.h"
#include "volume/misrouting.h"

namespace spillway {

Status DonorLink::identify(const Site& donor, std::span<const SlabReport> slabs) {
  std::erase_if(displaced_, [](const auto& entry) { return entry.second.member == nullptr; });
  if (call_->suite() != suite_ && !(members_.empty() && displaced_.empty())) {
    return failure(
        "it has entered or left FIPS mode, and cannot find its slabs until that is undone");
  }
  Lender answering{donor.host};
  if (has_leased_) {
    TRY_ASSIGN(answering.key, call_->host_key());
  }
  const std::set<Lender> recognised = recognise(answering, slabs);
  if (recognised.empty()) {
    // Slabs that were leased there could not be found once the route has been put right.
    TRY(check_route(*call_, address_, *context_.options.candidates));
  }
  keep_members_of(recognised, answering);
  is_recorded_ &= std::exchange(host_key_, answering.key) == answering.key;
  return {};
}

// The members' lenders that it may be. A host that has been renamed, or has lost only its key, is
// known by the slabs that it lists.
std::set<Lender> DonorLink::recognise(const Lender& answering,
                                      std::span<const SlabReport> slabs) const {
  std::set<Lender> recognised;
  const auto is_member = [this](const SlabReport& one) { return members_.contains(one.slab); };
  if (const Lender last{site_.host, host_key_};
      !members_.empty() && (last.may_be(answering) || std::ranges::any_of(slabs, is_member))) {
    recognised.insert(last);
  }
  for (const auto& [slab, entry] : displaced_) {
    if (entry.lender.may_be(answering)) {
      recognised.insert(entry.lender);
    }
  }
  for (const SlabReport& report : slabs) {
    if (const auto entry = displaced_.find(report.slab); entry != displaced_.end()) {
      recognised.insert(entry->second.lender);
    }
  }
  return recognised;
}

// The others are displaced. Those whose lender had the same name count as lost too, since that is
// how a host returns with an empty disk. But it may be a clone, or its disk may yet be mounted.
void DonorLink::keep_members_of(const std::set<Lender>& recognised, const Lender& answering) {
  if (const Lender last{site_.host, host_key_}; !members_.empty() && !recognised.contains(last)) {
    spdlog::warn("{}: {}{} answers in its place, without its {} slabs; repairing what they held",
                 describe(), answering.host, answering.host == last.host ? " with another key" : "",
                 members_.size());
    for (const auto& [slab, member] : std::exchange(members_, {})) {
      displaced_[slab] = {last, member};
    }
    failed_reads_ = failed_writes_ = 0;
  }
  if (displaced_.empty()) {
    return;
  }
  for (auto next = displaced_.begin(); next != displaced_.end();) {
    const auto& [lender, member] = next->second;
    member->is_displaced = !recognised.contains(lender);
    member->was_missing |= lender.host == answering.host;
    if (member->is_displaced) {
      ++next;
    } else {
      members_.emplace(next->first, member);
      next = displaced_.erase(next);
    }
  }
  is_recorded_ = false;
  context_.note_change();
}

}  // namespace spillway
