#include "donor/whose.h"

#include <spdlog/spdlog.h>

#include "donor/custody.h"
#include "donor/forgetting.h"

namespace spillway {
namespace {

// For as long as a reboot may take, it asks often enough that the slabs are free soon after.
constexpr Duration kTimeForAReboot = 1h;
constexpr Duration kShortestWhoseGap = 2s;
constexpr Duration kLongestEarlyWhoseGap = 20s;
constexpr Duration kLateWhoseGap = 5min;

Duration gap_after(Duration silence) {
  return silence < kTimeForAReboot
             ? std::clamp(silence / 8, kShortestWhoseGap, kLongestEarlyWhoseGap)
             : kLateWhoseGap;
}

// Zero if no charter says.
Address own_address_for(const Tenant& tenant) {
  for (const auto& [id, slab] : tenant.slabs) {
    const std::optional<Charter> charter = charter_of(slab);
    if (const HostIndex own = charter ? charter->find(tenant.token, id) : kNoHost; own != kNoHost) {
      return charter->hosts[own].address;
    }
  }
  return {};
}

void hear_whose(Ledger& ledger, const PublicKey& volume, Bytes body) {
  const std::optional<WhoseAnswer> answer = decode<WhoseAnswer>(body);
  if (answer && answer->verdict == WhoseAnswer::Verdict::kReleased &&
      answer->release.volume == volume && !obey_release(ledger, answer->release)) {
    spdlog::warn("an agent has answered with a release whose signature is wrong; ignoring it");
  }
}

}  // namespace

void ask_whose(Ledger& ledger, PeerLinks& links, Tenant& tenant) {
  if (tenant.silence < tenant.next_whose_at || tenant.agent.port == 0) {
    return;
  }
  tenant.next_whose_at = tenant.silence + gap_after(tenant.silence);
  const Address agent = tenant.agent_to_call();
  const WhoseQuestion question{tenant.key, tenant.volume_id, own_address_for(tenant),
                               static_cast<uint8_t>(tenant.rumour == Tenant::Rumour::kNone)};
  links.send_to_host_of(tenant, agent,
                        {{.kind = Kind::kWhose},
                         concatenate({bytes_of(question)}),
                         [&ledger, volume = tenant.key](Outcome /*outcome*/, Bytes body) {
                           hear_whose(ledger, volume, body);
                         }});
}

}  // namespace spillway
