#include "swap/unit_limits.h"

#include <spdlog/spdlog.h>

#include "os/run_to_end.h"

namespace spillway::swap {

void tell_systemd_of_raised_limits(const std::vector<adviser::Record>& records) {
  if (::access("/run/systemd/system", F_OK) != 0) {
    return;
  }
  for (const adviser::Record& record : records) {
    const Path unit = Path(record.cgroup).filename();
    const Path type = unit.extension();
    const Result<Cgroup> cgroup = Cgroup::open(record.cgroup);
    if (!cgroup || (type != ".service" && type != ".scope" && type != ".slice")) {
      continue;
    }
    const uint64_t limit = cgroup->limit().value_or(Cgroup::kUnlimited);
    if (limit <= record.configured) {
      continue;
    }
    const std::string value = limit < Cgroup::kUnlimited ? std::to_string(limit) : "infinity";
    const Status told = run_to_end(
        {"/bin/systemctl", "set-property", "--runtime", "--", unit, "MemoryMax=" + value});
    if (!told) {
      spdlog::warn("{}, so systemd's next reload may lower that limit", told.error().message);
    }
  }
}

}  // namespace spillway::swap
