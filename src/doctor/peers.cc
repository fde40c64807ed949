#include "doctor/peers.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "control/probe.h"

namespace spillway::doctor {
namespace {

constexpr size_t kMostNamed = 4;

// What is wrong with one peer, in words that suit all that have the same trouble.
std::optional<Finding> trouble_with(const Probe& probe, const Terms& terms) {
  switch (probe.outcome) {
    case Probe::Outcome::kRefused:
      return warning("nothing listens", "start the agent there, or compare its `listen`");
    case Probe::Outcome::kUnreachable:
      return warning("no answer", "check that the host is up, and that no firewall is in the way");
    case Probe::Outcome::kTurnedAway:
      return failed("this host's secret is not accepted",
                    "give every host the same secret_file, and reload the agents");
    case Probe::Outcome::kGarbled:
      return failed(probe.violation, "run the same version of Spillway on that port");
    case Probe::Outcome::kAnswered:
      break;
  }
  if (probe.load.slab_size != terms.slab_size) {
    return failed(fmt::format("slabs are {}, not {} as here", format_size(probe.load.slab_size),
                              format_size(terms.slab_size)),
                  "give every host the same `slab`");
  }
  return std::nullopt;
}

// One finding for each kind of trouble, however large the fleet.
Findings list_troubles(const std::vector<Probe>& probes, const Terms& terms) {
  std::map<std::string, std::pair<Finding, std::vector<std::string>>> kinds;
  for (const Probe& probe : probes) {
    if (const std::optional<Finding> trouble = trouble_with(probe, terms)) {
      kinds[trouble->text].first = *trouble;
      kinds[trouble->text].second.push_back(probe.address.to_string());
    }
  }
  Findings findings;
  for (auto& [text, kind] : kinds) {
    auto& [finding, addresses] = kind;
    if (addresses.size() > kMostNamed + 1) {
      addresses[kMostNamed] = fmt::format("and {} more", addresses.size() - kMostNamed);
      addresses.resize(kMostNamed + 1);
    }
    finding.text = fmt::format("at {}: {}", fmt::join(addresses, ", "), text);
    findings.push_back(finding);
  }
  return findings;
}

bool has_room(const Probe& donor) {
  return donor.load.room >= donor.load.slab_size;
}

// How many members of a stripe can be placed so that it survives the loss of any one of these racks
// or zones. A donor that names no zone is one by itself.
size_t places_in(const std::map<std::string, size_t>& hosts_by_name, const Protection& protection) {
  size_t places = 0;
  for (const auto& [name, hosts] : hosts_by_name) {
    places += name.empty() ? hosts : std::min<size_t>(hosts, protection.spare);
  }
  return places;
}

Finding judge_protection(const std::vector<Probe>& donors, const Terms& terms) {
  const Protection& protection = terms.protection;
  std::set<std::string> hosts;
  std::map<std::string, size_t> racks;  // With the number of hosts in each.
  std::map<std::string, size_t> hosts_by_zone;
  uint64_t room = 0;
  for (const Probe& donor : donors) {
    if (hosts.insert(donor.site.host).second) {
      ++racks[donor.site.rack];
      ++hosts_by_zone[donor.site.zone];
      room += donor.load.room;
    }
  }
  const std::string supply = fmt::format("{} of room on {} other hosts in {} racks",
                                         format_size(room), hosts.size(), racks.size());
  const auto lacks = [&](size_t count, std::string_view things) {
    return fmt::format("{}, but protection {} needs {} {}", supply, protection.to_string(), count,
                       things);
  };
  if (hosts.size() < protection.width()) {
    return warning(lacks(protection.width(), "hosts"),
                   "add hosts, or raise their `lend`; till then pages are less protected, or go to "
                   "local disk");
  }
  // No rack may hold more of a stripe than the stripe can lose.
  const size_t racks_needed = round_up(protection.width(), protection.spare) / protection.spare;
  if (racks.size() < racks_needed) {
    return warning(lacks(racks_needed, "racks"),
                   "check each host's `rack`; as it is, losing one rack may lose pages");
  }
  if (places_in(racks, protection) < protection.width()) {
    return warning(fmt::format("{}, but protection {} needs more of them in the smaller racks",
                               supply, protection.to_string()),
                   "check each host's `rack`; as it is, pages take more memory, or losing one "
                   "rack may lose them");
  }
  if (terms.system.site.zone.empty() && !hosts_by_zone.rbegin()->first.empty()) {
    return warning(fmt::format("{}; they name their zones, but this host does not", supply),
                   "set `zone` here too; as it is, losing one zone may lose pages");
  }
  if (places_in(hosts_by_zone, protection) < protection.width()) {
    return warning(fmt::format("{}, but protection {} needs more of them in other zones", supply,
                               protection.to_string()),
                   "check each host's `zone`; as it is, pages go to local disk, or losing one zone "
                   "may lose them");
  }
  return good(fmt::format("{}, enough for protection {}", supply, protection.to_string()));
}

Finding summarise(const std::vector<Probe>& donors, size_t others) {
  std::vector<Duration> round_trips;
  round_trips.reserve(donors.size());
  for (const Probe& donor : donors) {
    round_trips.push_back(donor.round_trip);
  }
  std::ranges::sort(round_trips);
  return good(fmt::format("{} of {} can lend; a round trip takes {} us (median), {} us at worst",
                          donors.size(), others, round_trips[round_trips.size() / 2] / 1us,
                          round_trips.back() / 1us));
}

}  // namespace

Findings check_peers(const Terms& terms) {
  Result<std::vector<Probe>> probes = probe_peers(terms);
  if (!probes) {
    return {failed(probes.error().message, "")};
  }
  Findings findings = list_troubles(*probes, terms);
  const std::string own_name = Name::from(terms.system.site.host).escaped();
  const size_t namesakes =
      std::erase_if(*probes, [&](const Probe& probe) { return probe.site.host == own_name; });
  if (namesakes > 1) {
    findings.push_back(
        warning(fmt::format("{} peers are called {}, so none of them is used", namesakes, own_name),
                "unless they are all this host, give each its own `host`"));
  }
  const size_t others = probes->size();
  std::erase_if(*probes, [&](const Probe& probe) { return trouble_with(probe, terms); });
  const bool some_lack_room = std::erase_if(*probes, std::not_fn(has_room)) != 0;
  if (probes->empty()) {
    const char* const if_they_answer =
        some_lack_room ? "those that answer have no room: run `spillway doctor` there" : "";
    findings.push_back(
        failed("no other host can lend, so every page would go to local disk",
               others == 0 ? "name the other hosts in the configuration" : if_they_answer));
  } else {
    findings.push_back(summarise(*probes, others));
    findings.push_back(judge_protection(*probes, terms));
  }
  return findings;
}

}  // namespace spillway::doctor
