#include "sim/fleet/disks.h"

#include "sim/fleet/scale.h"

namespace spillway::sim {
namespace {

constexpr Duration kDiskMeasuringTime = 4s;

uint64_t bytes_ever_written_to_disks(Cluster& cluster) {
  uint64_t bytes = 0;
  for (const Host& host : cluster.hosts()) {
    bytes += host.machine.disk().written_bytes();
  }
  for (const Resident& container : cluster.containers()) {
    bytes += container.machine().disk().written_bytes();
  }
  return bytes;
}

}  // namespace

Figures measure_disks(Fleet& fleet) {
  fleet.links().take_traffic();
  fleet.take_paging();
  const uint64_t before = bytes_ever_written_to_disks(fleet.cluster());
  fleet.run_for(kDiskMeasuringTime);
  const double out = gigabytes(fleet.take_paging().bytes_out);
  uint64_t sent = 0;
  for (const Links::Traffic& host : fleet.links().take_traffic()) {
    sent += host.page_bytes;
  }
  return {{"mb_out_a_container_a_second",
           out * 1e3 / (kDiskMeasuringTime / 1.0s) / fleet.options().containers},
          {"disk_bytes_a_byte_out",
           gigabytes(bytes_ever_written_to_disks(fleet.cluster()) - before) / out},
          {"network_bytes_a_byte_out", gigabytes(sent) / out}};
}

}  // namespace spillway::sim
