#include "membership/membership.h"

#include <set>

namespace spillway {
namespace {

constexpr Duration kFirstLookUpPatience = 2s;
// The agent's loop waits for this, so that `reload` can say what a new name has given.
constexpr Duration kReloadPatience = 200ms;
// A reload may have to wait this long for a follower.
constexpr Duration kSavePatience = 100ms;

Status save_if_changed(const Path& file, std::string_view text) {
  return read_file(file).value_or("") == text ? Status() : replace_file(file, text);
}

}  // namespace

Membership::Membership(EventLoop& loop, MembershipOptions options, const Candidate& self,
                       std::function<void()> on_change, RackListener on_rack)
    : loop_(loop),
      on_change_(std::move(on_change)),
      scribe_("peers", save_if_changed, kSavePatience,
              "cannot save the list of peers; don't restart this agent while DNS or Serf is down, "
              "or it may know none") {
  if (options.serf) {
    serf_ = follow_serf(loop_, scribe_, *options.serf, self, on_change_, std::move(on_rack));
  }
  if (options.dns) {
    dns_ = follow_dns(loop_, scribe_, *options.dns, saved_dns_answer(*options.dns),
                      kFirstLookUpPatience, on_change_);
  }
  options_ = std::move(options);
}

void Membership::reconfigure(MembershipOptions options) {
  if (options.dns != options_.dns) {
    const auto known = dns_ ? dns_->candidates() : std::vector<Candidate>();
    dns_ = options.dns
               ? follow_dns(loop_, scribe_, *options.dns, known, kReloadPatience, on_change_)
               : nullptr;
  }
  options_ = std::move(options);
}

std::vector<Candidate> Membership::candidates() const {
  std::vector<Candidate> all;
  std::set<Address> listed;
  const auto add = [&](const std::vector<Candidate>& some) {
    std::ranges::copy_if(some, std::back_inserter(all),
                         [&](const Candidate& one) { return listed.insert(one.address).second; });
  };
  add(options_.peers);
  // Serf before DNS, which knows no racks.
  for (const PeerSource* source : {serf_.get(), dns_.get()}) {
    if (source != nullptr) {
      add(source->candidates());
    }
  }
  return all;
}

bool Membership::is_stale() const {
  return (dns_ && dns_->is_failing()) || (serf_ && serf_->is_failing());
}

}  // namespace spillway
