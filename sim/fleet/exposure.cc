#include "sim/fleet/exposure.h"

#include <set>

#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

constexpr int kDraws = 2000;

class Exposure {
 public:
  explicit Exposure(Fleet& fleet) : fleet_(fleet), stripes_on_(fleet.options().hosts) {
    for (const Resident* container : fleet.cluster().running()) {
      for (const StripePlacement& stripe : container->volume().placement()) {
        for (const Address& donor : stripe.donors) {
          stripes_on_[fleet.cluster().host_at(donor).index].push_back(stripes_.size());
        }
        stripes_.push_back({container, stripe.shape, stripe.stored_bytes});
      }
    }
  }

  nlohmann::ordered_json of(size_t racks, size_t more_hosts) {
    int draws_with_loss = 0;
    double lost = 0;
    size_t containers = 0;
    for (int i = 0; i < kDraws; ++i) {
      const Loss loss = loss_from(draw(racks, more_hosts));
      draws_with_loss += loss.containers.empty() ? 0 : 1;
      lost += loss.gigabytes;
      containers += loss.containers.size();
    }
    return {{"chance_of_loss", 1.0 * draws_with_loss / kDraws},
            {"mean_lost_gb", lost / kDraws},
            {"mean_containers_hit", static_cast<double>(containers) / kDraws}};
  }

 private:
  struct Stripe {
    const Resident* container;
    Protection shape;
    uint64_t stored_bytes;
  };
  struct Loss {
    double gigabytes = 0;
    std::set<const Resident*> containers;
  };

  std::set<size_t> draw(size_t racks, size_t more_hosts) {
    const FleetOptions& options = fleet_.options();
    Random& random = fleet_.world().random();
    std::set<size_t> failed;
    for (size_t i = 0; i < racks; ++i) {
      for (size_t host = random.below(options.racks); host < options.hosts; host += options.racks) {
        failed.insert(host);
      }
    }
    for (const size_t goal = failed.size() + more_hosts; failed.size() < goal;) {
      failed.insert(random.below(options.hosts));
    }
    return failed;
  }

  // A coded stripe that is beyond decoding counts as wholly lost, though some columns survive.
  Loss loss_from(const std::set<size_t>& failed) {
    Loss loss;
    members_lost_.assign(stripes_.size(), 0);
    for (const size_t host : failed) {
      for (const uint32_t index : stripes_on_[host]) {
        if (++members_lost_[index] <= fleet_.options().protection.spare) {
          continue;
        }
        const Stripe& stripe = stripes_[index];
        if (members_lost_[index] == stripe.shape.spare + 1 && stripe.stored_bytes > 0 &&
            !failed.contains(stripe.container->host.index)) {
          loss.gigabytes += gigabytes(stripe.stored_bytes);
          loss.containers.insert(stripe.container);
        }
      }
    }
    return loss;
  }

  Fleet& fleet_;
  std::vector<Stripe> stripes_;
  std::vector<std::vector<uint32_t>> stripes_on_;  // By host.
  std::vector<uint8_t> members_lost_;              // By stripe.
};

}  // namespace

nlohmann::ordered_json measure_exposure(Fleet& fleet) {
  Exposure exposure(fleet);
  return {{"one_rack", exposure.of(1, 0)},
          {"two_hosts", exposure.of(0, 2)},
          {"rack_and_one_host", exposure.of(1, 1)},
          {"rack_and_two_hosts", exposure.of(1, 2)},
          {"one_host_in_a_hundred", exposure.of(0, fleet.options().hosts / 100)}};
}

}  // namespace spillway::sim
