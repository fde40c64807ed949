#include "pager/report.h"

#include <sys/resource.h>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

double cpu_seconds(const rusage& usage) {
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// getrusage() would count the process that started us as well.
uint64_t peak_resident_bytes() {
  return status_number(::getpid(), "VmHWM") * kKiB;
}

double microseconds(Duration duration) {
  return std::chrono::duration<double, std::micro>(duration).count();
}

}  // namespace

nlohmann::ordered_json report_figures(Pager& pager) {
  const Counters& counters = pager.counters();
  const Histogram waits = counters.waits();
  rusage own{};
  ::getrusage(RUSAGE_SELF, &own);
  return {{"total_bytes", pager.size().has_total() ? pager.size().total() : 0},
          {"peak_total_bytes", counters.peak_total.load()},
          {"killed_past_total", counters.killed_past_total.load()},
          {"peak_local_loan_bytes", counters.peak_loan_used.load()},
          {"faults", waits.count()},
          {"first_touch_faults", counters.first_touch_faults.load()},
          {"fault_wait_us",
           {{"p50", microseconds(waits.quantile(0.5))},
            {"p99", microseconds(waits.quantile(0.99))},
            {"p999", microseconds(waits.quantile(0.999))},
            {"max", microseconds(waits.longest())},
            {"total", microseconds(waits.total())}}},
          {"paged_out_bytes", counters.paged_out * kPageSize},
          {"paged_in_bytes", counters.paged_in * kPageSize},
          {"along_pointers_bytes", counters.along_pointers * kPageSize},
          {"evicted_unchanged_bytes", counters.evicted_unchanged * kPageSize},
          {"evicted_zero_bytes", counters.evicted_zeros * kPageSize},
          {"zero_filled_bytes", counters.zero_filled * kPageSize},
          {"peak_remote_bytes", pager.peak_remote_bytes()},
          {"lost_pages", counters.lost.load()},
          {"adoptions", counters.attaches.load()},
          {"brakings", counters.throttle_stops.load()},
          {"pager_cpu_seconds", cpu_seconds(own)},
          {"cpu_cap_wait_seconds", to_seconds(pager.cpu_cap().waited())},
          {"pager_peak_rss_bytes", peak_resident_bytes()}};
}

std::string format_summary(const Pager& pager, Duration wall) {
  const Counters& counters = pager.counters();
  if (counters.paged_out == 0) {
    return "";
  }
  return fmt::format(
      "spillway: paged out {} and in {}; in {:.1f} s, threads waited {:.2f} s in all for pages\n",
      format_size(counters.paged_out * kPageSize), format_size(counters.paged_in * kPageSize),
      to_seconds(wall), to_seconds(counters.waits().total() + pager.cpu_cap().waited()));
}

}  // namespace spillway::pager
