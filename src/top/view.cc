#include "top/view.h"

#include <algorithm>

#include "base/size.h"
#include "control/figures.h"

namespace spillway::top {
namespace {

constexpr auto kLeft = Table::Align::kLeft;

// "1.5G", to fit a column.
std::string brief(uint64_t bytes) {
  const std::string size = format_size(bytes);
  const size_t space = size.find(' ');
  return bytes == 0 ? "0" : size.substr(0, space) + size[space + 1];
}

// A quantile is known only to lie below the bound of its bucket.
std::string wait_at(const WaitCounts& waits, double fraction) {
  const Duration bound = waits.quantile(fraction);
  if (waits.count() == 0) {
    return "-";
  }
  if (bound == Duration::max()) {
    return fmt::format(">{}s", WaitCounts::kBounds.back() / 1s);
  }
  if (bound >= 1s) {
    return fmt::format("<{}s", bound / 1s);
  }
  return bound >= 1ms ? fmt::format("<{}ms", bound / 1ms) : fmt::format("<{}us", bound / 1us);
}

// The time between a host's last two readings. With only one, nothing has grown.
struct Period {
  explicit Period(const Sight& sight)
      : before(sight.earlier ? sight.earlier->status : sight.latest->status),
        now(sight.latest->status),
        length(sight.earlier ? sight.latest->at - sight.earlier->at : 1s) {}

  uint64_t per_second(uint64_t growth) const {
    return std::llround(static_cast<double>(growth) / length.count());
  }

  uint64_t rate_of(uint64_t DonorStats::*counter) const {
    return per_second(minus_or_zero(now.donor.*counter, before.donor.*counter));
  }

  VolumeStats growth_of(const BorrowerStatus& borrower) const {
    const auto earlier = std::ranges::find_if(before.borrowers, [&](const BorrowerStatus& other) {
      return other.pid == borrower.pid && other.name == borrower.name;
    });
    VolumeStats growth;
    if (earlier != before.borrowers.end()) {
      add_growth(growth, earlier->volume, borrower.volume);
    }
    return growth;
  }

  const HostStatus& before;
  const HostStatus& now;
  std::chrono::duration<double> length;
};

// The lines at the top: all hosts added up.
class Summary {
 public:
  void add(const Period& period) {
    ++hosts_;
    lent_ += period.now.donor.lent_bytes;
    offered_ += period.now.donor.offer_bytes;
    parked_ += period.now.donor.parked_bytes;
    lent_locally_ += period.now.local_loans.lent_bytes;
    for (const BorrowerStatus& borrower : period.now.borrowers) {
      stored_ += borrower.volume.stored_bytes;
      degraded_ += borrower.volume.degraded_bytes;
      lost_ += borrower.volume.lost_bytes;
    }
    VolumeStats growth;
    add_growth(growth, period.before.totals, period.now.totals);
    waits_.add_growth({}, growth.waits);
    fault_rate_ += period.per_second(growth.waits.count());
    out_rate_ += period.per_second(growth.pages_out * kPageSize);
    in_rate_ += period.per_second(growth.pages_in * kPageSize);
    repair_rate_ += period.per_second(growth.pages_repaired * kPageSize);
    move_rate_ += period.per_second(growth.pages_moved * kPageSize);
  }

  void add_unaccounted(uint64_t bytes) { degraded_ += bytes; }

  size_t hosts() const { return hosts_; }

  void render(std::vector<Line>& lines) const {
    lines.push_back({fmt::format(
        "lent     {} of {} offered, {} parked{}", format_size(lent_), format_size(offered_),
        format_size(parked_),
        lent_locally_ == 0 ? "" : fmt::format(", {} in local loans", format_size(lent_locally_)))});
    lines.push_back({fmt::format("borrowed {}, paging out {}/s and in {}/s", format_size(stored_),
                                 format_size(out_rate_), format_size(in_rate_))});
    lines.push_back(
        {fmt::format("faults   {}/s, waiting p50 {}  p99 {}  p99.9 {}", fault_rate_,
                     wait_at(waits_, 0.5), wait_at(waits_, 0.99), wait_at(waits_, 0.999))});
    lines.push_back({fmt::format("repair   {} degraded, {} lost, repairing {}/s, moving {}/s",
                                 format_size(degraded_), format_size(lost_),
                                 format_size(repair_rate_), format_size(move_rate_)),
                     lost_ != 0       ? Tone::kAlarm
                     : degraded_ != 0 ? Tone::kWarning
                                      : Tone::kPlain});
  }

 private:
  size_t hosts_ = 0;
  uint64_t lent_ = 0;
  uint64_t offered_ = 0;
  uint64_t parked_ = 0;
  uint64_t lent_locally_ = 0;
  uint64_t stored_ = 0;
  uint64_t degraded_ = 0;
  uint64_t lost_ = 0;
  WaitCounts waits_;
  uint64_t fault_rate_ = 0;
  uint64_t out_rate_ = 0;
  uint64_t in_rate_ = 0;
  uint64_t repair_rate_ = 0;
  uint64_t move_rate_ = 0;
};

Table donor_table() {
  return Table({{"DONOR", kLeft},
                {"RACK", kLeft},
                {"STATE", kLeft},
                {"LENT"},
                {"OFFER"},
                {"PARKED"},
                {"VOLUMES"},
                {"READ/s"},
                {"WRITE/s"}});
}

std::pair<const char*, Tone> state_of(const HostStatus& host) {
  const DonorStats& donor = host.donor;
  if (donor.disk_unfit != 0) {
    return {"DISK UNFIT", Tone::kAlarm};
  }
  if (host.draining) {
    return {donor.volumes == 0 ? "drained" : "draining", Tone::kWarning};
  }
  if (host.peers_stale) {
    return {"peers stale", Tone::kWarning};
  }
  if (donor.offer_bytes == 0) {
    return {"no offer", Tone::kPlain};
  }
  return {donor.lent_bytes + host.slab_bytes > donor.offer_bytes ? "full" : "lending",
          Tone::kPlain};
}

Table::Row donor_row(const Period& period) {
  const DonorStats& donor = period.now.donor;
  const auto [state, tone] = state_of(period.now);
  return {{period.now.site.host, period.now.site.rack, state, brief(donor.lent_bytes),
           brief(donor.offer_bytes), brief(donor.parked_bytes), std::to_string(donor.volumes),
           brief(period.rate_of(&DonorStats::read_bytes)),
           brief(period.rate_of(&DonorStats::written_bytes))},
          tone,
          donor.lent_bytes};
}

// A narrow terminal cuts off the columns that matter least.
Table borrower_table() {
  return Table({{"BORROWER", kLeft},
                {"HOST", kLeft},
                {"CONDITION", kLeft},
                {"REMOTE"},
                {"DISK"},
                {"DEGRADED"},
                {"FAULTS/s"},
                {"P99"},
                {"OUT/s"},
                {"IN/s"},
                {"REPAIR/s"},
                {"PID"}});
}

Tone tone_of(const BorrowerStatus& borrower) {
  const VolumeStats& volume = borrower.volume;
  if (volume.lost_bytes + volume.unreachable_bytes != 0 || volume.waiting_for_room ||
      !borrower.responsive) {
    return Tone::kAlarm;
  }
  return volume.degraded_bytes + volume.makeshift_bytes != 0 ? Tone::kWarning : Tone::kPlain;
}

Table::Row borrower_row(const Period& period, const BorrowerStatus& borrower) {
  const VolumeStats& volume = borrower.volume;
  const VolumeStats growth = period.growth_of(borrower);
  const auto rate = [&](uint64_t pages) { return brief(period.per_second(pages * kPageSize)); };
  return {{borrower.name, period.now.site.host, borrower.condition(), brief(volume.remote_bytes),
           brief(volume.disk_bytes), brief(volume.degraded_bytes),
           std::to_string(period.per_second(growth.waits.count())), wait_at(growth.waits, 0.99),
           rate(growth.pages_out), rate(growth.pages_in), rate(growth.pages_repaired),
           std::to_string(borrower.pid)},
          tone_of(borrower),
          volume.stored_bytes};
}

Table container_table() {
  return Table({{"CONTAINER", kLeft},
                {"HOST", kLeft},
                {"CONDITION", kLeft},
                {"LIMIT"},
                {"RESIDENT"},
                {"SWAPPED"},
                {"FAULTS/s"},
                {"OUT/s"},
                {"IN/s"},
                {"LOAN"},
                {"PID"}});
}

Table::Row container_row(const Period& period, const ContainerStatus& container) {
  const ContainerStats& stats = container.stats;
  const auto& earlier = period.before.containers;
  const auto found = std::ranges::find(earlier, container.id, &ContainerStatus::id);
  const ContainerStats& before = found == earlier.end() ? stats : found->stats;
  const auto rate = [&](uint64_t ContainerStats::*counter) {
    return period.per_second(minus_or_zero(stats.*counter, before.*counter));
  };
  return {
      {container.name, period.now.site.host, container.condition(), brief(stats.limit_bytes),
       brief(stats.resident_bytes), brief(stats.swapped_bytes),
       std::to_string(rate(&ContainerStats::faults)), brief(rate(&ContainerStats::paged_out_bytes)),
       brief(rate(&ContainerStats::paged_in_bytes)), brief(container.loan.held),
       std::to_string(container.pid)},
      stats.waiting != 0 ? Tone::kAlarm : Tone::kPlain,
      stats.swapped_bytes};
}

Table tenant_table(const Sight& own) {
  Table table({{"LENT TO", kLeft}, {"STATE", kLeft}, {"LENT"}, {"PARKED"}});
  for (const TenantStats& tenant : own.latest->status.tenants) {
    table.add({{tenant.name, tenant.connected ? "connected" : "silent", brief(tenant.lent_bytes),
                brief(tenant.parked_bytes)},
               tenant.connected ? Tone::kPlain : Tone::kWarning,
               tenant.lent_bytes + tenant.parked_bytes});
  }
  return table;
}

// Each table gets an equal share of the room, and what a short one leaves goes to the others.
void share_room(std::vector<Table> tables, size_t height, std::vector<Line>& lines) {
  std::vector<size_t> rooms(tables.size());
  size_t left = minus_or_zero(height, lines.size());
  for (bool wanted = true; std::exchange(wanted, false);) {
    for (size_t i = 0; i < tables.size() && left > 0; ++i) {
      if (rooms[i] < tables[i].height()) {
        ++rooms[i];
        --left;
        wanted = true;
      }
    }
  }
  for (size_t i = 0; i < tables.size(); ++i) {
    std::move(tables[i]).render(rooms[i], lines);
  }
}

}  // namespace

std::vector<Line> compose(const Sampler& sampler, Scope scope, size_t height) {
  const std::vector<const Sight*> sights = sampler.sights();
  Summary summary;
  Table donors = donor_table();
  Table borrowers = borrower_table();
  Table containers = container_table();
  for (const Sight* sight : sights) {
    if (!sight->latest) {
      donors.add({{sight->name, "", sight->trouble}, Tone::kAlarm});
      continue;
    }
    const Period period(*sight);
    summary.add(period);
    donors.add(donor_row(period));
    for (const BorrowerStatus& borrower : period.now.borrowers) {
      borrowers.add(borrower_row(period, borrower));
    }
    for (const ContainerStatus& container : period.now.containers) {
      containers.add(container_row(period, container));
    }
  }
  const auto unseen =
      scope == Scope::kCluster ? sampler.unseen_borrowers() : std::vector<BorrowingHost>();
  for (const BorrowingHost& borrowing : unseen) {
    donors.add({{borrowing.host, "", "borrows, and cannot be asked"}, Tone::kAlarm});
  }
  std::vector<Line> lines;
  lines.push_back({scope == Scope::kHost
                       ? "Spillway on this host"
                       : fmt::format("Spillway's cluster: {} of {} hosts answer", summary.hosts(),
                                     sights.size() + unseen.size()),
                   Tone::kHeading});
  if (!sampler.trouble().empty()) {
    lines.push_back({sampler.trouble(), Tone::kAlarm});
  }
  const uint64_t absent = scope == Scope::kCluster ? sampler.bytes_of_absent_hosts() : 0;
  if (absent != 0) {
    lines.push_back({fmt::format("donors hold {} for hosts that are dead or cut off, which is not "
                                 "counted below; see `spillway forget`",
                                 format_size(absent)),
                     Tone::kWarning});
  }
  if (const uint64_t bytes =
          scope == Scope::kCluster ? minus_or_zero(sampler.unaccounted_bytes(), absent) : 0) {
    summary.add_unaccounted(bytes);
    lines.push_back(
        {fmt::format("donors hold {} for borrowers that no agent lists", format_size(bytes)),
         Tone::kWarning});
  }
  summary.render(lines);
  std::vector<Table> tables = {std::move(donors), std::move(borrowers), std::move(containers)};
  if (scope == Scope::kHost && sampler.own().latest) {
    tables.push_back(tenant_table(sampler.own()));
  }
  share_room(std::move(tables), height, lines);
  return lines;
}

}  // namespace spillway::top
