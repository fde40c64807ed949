#include "donor/fair_share.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

// No share is under a quarter. One volume in need asks dozens of donors, and if each evened out its
// small tenants for it, a full pool would do little else.
constexpr uint64_t kMostShares = 4;
// Of the offer, kept free for those in need.
constexpr uint64_t kReserveDivisor = 16;
constexpr Duration kTimeToLeave = 10s;

bool is_in_need(const Tenant& tenant) {
  return tenant.need_left > 0s;
}

bool is_ousted(const Slab& slab) {
  return slab.ousted_for && slab.standing == Standing::kLeaving;
}

}  // namespace

void FairShare::review(Duration elapsed) {
  bool any_need = false;
  for (auto& [token, tenant] : ledger_.tenants()) {
    tenant.need_left -= std::min(tenant.need_left, elapsed);
    tenant.at_share = false;
    any_need |= is_in_need(tenant);
  }
  ledger_.reserve(0, {});
  const DonorOptions& options = ledger_.options();
  const uint64_t lent = ledger_.stats().lent_bytes;
  // With more lent than is offered, whatever came free would not be lent again.
  if (!ledger_.is_leasing() || lent > options.offer) {
    return;
  }
  std::vector<Holding> holdings = any_need ? measure() : std::vector<Holding>();
  const auto is_starved = [](const Holding& holding) {
    return is_in_need(*holding.tenant) && holding.beyond_share < 0;
  };
  if (std::ranges::none_of(holdings, is_starved)) {
    return relent();
  }
  const uint64_t reserve = round_up(options.offer / kReserveDivisor + 1, options.slab_size);
  std::set<Origin> origins_at_share;
  for (const Holding& holding : holdings) {
    holding.tenant->at_share = holding.beyond_share >= 0;
    if (holding.origin_at_share) {
      origins_at_share.insert(holding.tenant->origin);
    }
  }
  ledger_.reserve(reserve, std::move(origins_at_share));
  enforce(elapsed);
  make_room(holdings, minus_or_zero(reserve + ledger_.repair_reserve(), options.offer - lent));
}

std::vector<FairShare::Holding> FairShare::measure() const {
  struct Group {
    uint64_t volumes = 0;
    int64_t slabs = 0;
  };
  std::vector<Holding> holdings;
  std::map<Origin, Group> groups;
  for (auto& [token, tenant] : ledger_.tenants()) {
    const int64_t slabs = std::ranges::count_if(tenant.slabs, [](const auto& entry) {
      return entry.second.memory && !is_ousted(entry.second);
    });
    if (slabs > 0 || is_in_need(tenant)) {
      holdings.push_back({&tenant, slabs});
      ++groups[tenant.origin].volumes;
      groups[tenant.origin].slabs += slabs;
    }
  }
  const DonorOptions& options = ledger_.options();
  const auto share_among = [all = (options.offer - ledger_.repair_reserve()) /
                                  options.slab_size](uint64_t count) {
    const uint64_t slabs = all / std::min(count, kMostShares);
    return static_cast<int64_t>(std::max<uint64_t>(slabs, 1));
  };
  for (Holding& holding : holdings) {
    const Group& group = groups[holding.tenant->origin];
    holding.beyond_share -= share_among(groups.size() * group.volumes);
    // An origin that is alone has nobody to be fair to, and its volumes still share.
    if (groups.size() > 1) {
      const int64_t beyond = group.slabs - share_among(groups.size());
      holding.beyond_share = std::max(holding.beyond_share, beyond);
      holding.origin_at_share = beyond >= 0;
    }
  }
  return holdings;
}

void FairShare::make_room(std::vector<Holding>& holdings, uint64_t bytes) {
  const uint64_t size = ledger_.options().slab_size;
  auto wanted = static_cast<int64_t>(round_up(bytes, size) / size);
  ledger_.for_each_slab([&](const Slab& slab) { wanted -= is_ousted(slab) ? 1 : 0; });
  const auto rank = [](const Holding& holding) {
    return std::pair(holding.beyond_share, holding.tenant->slabs.size());
  };
  std::ranges::stable_sort(holdings, std::greater(), rank);
  for (const Holding& holding : holdings) {
    wanted = std::min(wanted, holding.beyond_share);
    for (auto& [id, slab] : holding.tenant->slabs) {
      if (wanted > 0 && slab.standing == Standing::kLent && slab.is_writable()) {
        --wanted;
        slab.ousted_for = Duration();
        ledger_.set_standing(slab, Standing::kLeaving);
        ++ledger_.stats().slabs_ousted;
      }
    }
  }
}

void FairShare::enforce(Duration elapsed) {
  ledger_.for_each_slab([&](Slab& slab) {
    if (is_ousted(slab) && (*slab.ousted_for += elapsed) > kTimeToLeave && slab.is_writable() &&
        ledger_.can_park(slab)) {
      spdlog::warn("{} has more than its share, and has not made way: parking a slab",
                   slab.tenant.name);
      ledger_.park(slab);
    }
  });
}

void FairShare::relent() {
  ledger_.for_each_slab([this](Slab& slab) {
    if (is_ousted(slab) && slab.is_writable()) {
      slab.ousted_for.reset();
      ledger_.set_standing(slab, Standing::kLent);
    }
  });
}

}  // namespace spillway
