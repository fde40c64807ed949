#pragma once

#include <sys/types.h>

#include <string>

#include "base/pod_container.h"
#include "control/figures.h"

namespace spillway {

// What the kernel's counters say of one container.
struct ContainerStats {
  uint64_t limit_bytes = 0;
  uint64_t total_bytes = 0;
  uint64_t allowance_bytes = 0;
  uint64_t resident_bytes = 0;
  uint64_t swapped_bytes = 0;
  uint64_t overdrawn_bytes = 0;
  uint64_t waiting = 0;
  uint64_t peak_swapped_bytes = 0;
  uint64_t peak_total_bytes = 0;
  uint64_t peak_loan_bytes = 0;
  uint64_t faults = 0;
  uint64_t paged_out_bytes = 0;
  uint64_t paged_in_bytes = 0;

  bool operator==(const ContainerStats&) const = default;
};

// clang-format off
#define FIGURE(name, kind, help) \
  Figure<ContainerStats>{#name, &ContainerStats::name, FigureKind::kind, help}
inline constexpr std::array kContainerFigures = {
    FIGURE(limit_bytes, kGauge, "The most that it may keep resident, without a local loan."),
    FIGURE(total_bytes, kGauge, "The most that it may use here and in swap together; 0 for no end."),
    FIGURE(allowance_bytes, kGauge, "The most that it may have in swap; 0 for no end."),
    FIGURE(resident_bytes, kGauge, "Its memory on this host, page cache included."),
    FIGURE(swapped_bytes, kGauge, "Its pages that are in swap and not resident."),
    FIGURE(overdrawn_bytes, kGauge, "What it holds past its limit because pages cannot leave."),
    FIGURE(waiting, kGauge, "1 once it has waited a second for pages to leave or to come back."),
    FIGURE(peak_swapped_bytes, kGauge, "The most that it has had in swap."),
    FIGURE(peak_total_bytes, kGauge, "The most that it has used, here and in swap together."),
    FIGURE(peak_loan_bytes, kGauge, "The most that it has used of a local loan."),
    FIGURE(faults, kCounter, "Faults that waited for a read, from swap or from a file."),
    FIGURE(paged_out_bytes, kCounter, "Pages that left for swap, whether or not they were written."),
    FIGURE(paged_in_bytes, kCounter, "Pages that came back from swap."),
};
#undef FIGURE
// clang-format on

struct ContainerStatus {
  uint64_t id = 0;  // Of its cgroup.
  pid_t pid = 0;    // One of its processes.
  std::string name;
  std::string cgroup;
  PodContainer pod;
  ContainerStats stats;
  LocalLoan loan;

  // For people.
  const char* condition() const {
    return stats.waiting != 0 ? "waiting for swap" : stats.swapped_bytes != 0 ? "spilling" : "fits";
  }
};

}  // namespace spillway
