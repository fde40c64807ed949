#include "agent/metrics.h"

#include <set>

#include "control/figures.h"

namespace spillway {
namespace {

std::string label_value(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    if (letter == '"' || letter == '\\') {
      escaped += '\\';
    }
    escaped += letter >= ' ' && letter <= '~' ? letter : '?';
  }
  return escaped;
}

class Exposition {
 public:
  void family(std::string_view scope, std::string_view name, FigureKind kind,
              std::string_view help) {
    const bool is_counter = kind == FigureKind::kCounter;
    declare(fmt::format("spillway_{}_{}{}", scope, name, is_counter ? "_total" : ""),
            is_counter ? "counter" : "gauge", help);
  }

  // The unary plus prints a truth value as a number.
  void sample(auto value, std::string_view suffix = "") {
    text_ += fmt::format("{}{} {}\n", name_, suffix, +value);
  }

  void host_gauge(std::string_view name, uint64_t value, std::string_view help) {
    family("host", name, FigureKind::kGauge, help);
    sample(value);
  }

  void histogram(std::string name, const WaitCounts& waits, std::string_view help) {
    declare(std::move(name), "histogram", help);
    uint64_t so_far = 0;
    for (size_t i = 0; i < WaitCounts::kBounds.size(); ++i) {
      so_far += waits.counts[i];
      sample(so_far, fmt::format(R"(_bucket{{le="{}"}})", to_seconds(WaitCounts::kBounds[i])));
    }
    sample(waits.count(), R"(_bucket{le="+Inf"})");
    sample(to_seconds(waits.total), "_sum");
    sample(waits.count(), "_count");
  }

  std::string text() && { return std::move(text_); }

 private:
  void declare(std::string name, std::string_view type, std::string_view help) {
    name_ = std::move(name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help, type);
  }

  std::string name_;
  std::string text_;
};

void add_host(Exposition& out, const HostStatus& status) {
  out.family("host", "info", FigureKind::kGauge, "Names this host, its rack and its versions.");
  out.sample(1, fmt::format(R"({{host="{}",rack="{}",version="{}",protocol="{}"}})",
                            label_value(status.site.host), label_value(status.site.rack),
                            label_value(status.version), status.protocol));
  out.family("host", "secret_presented", FigureKind::kGauge,
             "For each secret that this host accepts: 1 if its borrowers present it, else 0.");
  std::set<std::string> seen;
  for (const std::string& secret : status.secrets) {
    if (seen.insert(secret).second) {
      out.sample(seen.size() == 1, fmt::format(R"({{fingerprint="{}"}})", secret));
    }
  }
  out.host_gauge("peers", status.peers, "Hosts that a borrower may ask for memory.");
  out.host_gauge("peers_stale", status.peers_stale, "1 while Serf or DNS does not answer.");
  out.host_gauge("draining", status.draining, "1 from `spillway drain` until `spillway lend`.");
  out.host_gauge("swap_lacks_server", status.swap_lacks_server, "1 while its swap has no server.");
  out.host_gauge("swap_lacks_standby", status.swap_lacks_standby,
                 "1 while its swap has no standby.");
  out.host_gauge("swap_size_bytes", status.swap_size_bytes, "Its swap_size, while its swap is on.");
  out.host_gauge(
      "swap_allowed_bytes", status.swap_allowed_bytes,
      "The sum of its containers' allowances. One with no end counts as all of swap_size.");
  out.host_gauge("borrowers", status.borrowers.size(), "This host's own borrowers.");
  for (const auto& figure : kDonorFigures) {
    out.family("donor", figure.name, figure.kind, figure.help);
    out.sample(status.donor.*figure.value);
  }
  for (const auto& figure : kLocalLoanFigures) {
    out.family("host", figure.name, figure.kind, figure.help);
    out.sample(status.local_loans.*figure.value);
  }
}

// A container may come, lose a page and go between two scrapes. These still show it.
void add_totals(Exposition& out, const VolumeStats& totals) {
  for (const auto& figure : kVolumeFigures) {
    if (figure.kind == FigureKind::kCounter) {
      out.family("host", figure.name, figure.kind,
                 fmt::format("{} Of all this host's volumes, past and present.", figure.help));
      out.sample(totals.*figure.value);
    }
  }
  out.histogram("spillway_host_fault_wait_seconds", totals.waits,
                "How long this host's programs and NBD clients waited for each page-in.");
}

// Most containers never spill, and would only fill Prometheus with zeros.
bool is_worth_series(const BorrowerStatus& borrower) {
  const VolumeStats& volume = borrower.volume;
  return volume.pages_out + volume.pages_in + volume.pages_lost + volume.stored_bytes != 0 ||
         volume.waiting_for_room || !borrower.responsive;
}

bool is_worth_series(const ContainerStatus& container) {
  return container.stats.paged_out_bytes + container.stats.waiting + container.loan.held != 0;
}

std::string labels_of(const BorrowerStatus& borrower) {
  return fmt::format(R"(pid="{}",name="{}")", borrower.pid, label_value(borrower.name));
}

// Those of a pod have the names that the kubelet's own metrics use, so that the two can be joined.
std::string labels_of(const ContainerStatus& container) {
  std::string labels =
      fmt::format(R"(cgroup_id="{}",name="{}")", container.id, label_value(container.name));
  if (const PodContainer& names = container.pod; !names.empty()) {
    labels +=
        fmt::format(R"(,namespace="{}",pod="{}",container="{}")", label_value(names.pod_namespace),
                    label_value(names.pod), label_value(names.container));
  }
  return labels;
}

void add_containers(Exposition& out, const std::vector<ContainerStatus>& containers) {
  out.host_gauge("containers", containers.size(), "Containers that may use this host's swap.");
  const auto add = [&](const char* name, FigureKind kind, const char* help, const auto& value_of) {
    out.family("container", name, kind, help);
    for (const ContainerStatus& container : containers) {
      if (is_worth_series(container)) {
        out.sample(value_of(container), fmt::format("{{{}}}", labels_of(container)));
      }
    }
  };
  for (const auto& figure : kContainerFigures) {
    add(figure.name, figure.kind, figure.help,
        [&](const auto& each) { return each.stats.*figure.value; });
  }
  add("loan_bytes", FigureKind::kGauge, "What it may keep resident beyond its limit.",
      [](const auto& each) { return each.loan.held; });
  add("loan_used_bytes", FigureKind::kGauge, "The part of that which is resident.",
      [](const auto& each) { return each.loan.used; });
}

void add_volumes(Exposition& out, const std::vector<BorrowerStatus>& borrowers) {
  const auto add = [&](const char* name, FigureKind kind, const char* help, const auto& value_of) {
    out.family("volume", name, kind, help);
    for (const BorrowerStatus& borrower : borrowers) {
      if (is_worth_series(borrower)) {
        out.sample(value_of(borrower), fmt::format("{{{}}}", labels_of(borrower)));
      }
    }
  };
  for (const auto& figure : kVolumeFigures) {
    add(figure.name, figure.kind, figure.help,
        [&](const auto& each) { return each.volume.*figure.value; });
  }
  add("faults", FigureKind::kCounter, "Faults and NBD reads that waited for a page-in.",
      [](const auto& each) { return each.volume.waits.count(); });
  add("fault_wait_seconds", FigureKind::kCounter, "How long they waited, together.",
      [](const auto& each) { return to_seconds(each.volume.waits.total); });
  add("waiting_for_room", FigureKind::kGauge, "1 while page-outs have no room.",
      [](const auto& each) { return each.volume.waiting_for_room; });
  add("responsive", FigureKind::kGauge, "0 if the volume's figures are stale.",
      [](const auto& each) { return each.responsive; });
}

}  // namespace

HostStatus for_strangers(HostStatus status, bool shows_pods) {
  status.tenants.clear();
  for (ContainerStatus& container : status.containers) {
    if (!shows_pods && !container.pod.empty()) {
      container.pod = {};
      container.name = Path(container.cgroup).filename();
    }
  }
  return status;
}

std::string format_metrics(const HostStatus& status) {
  Exposition out;
  add_host(out, status);
  add_totals(out, status.totals);
  add_volumes(out, status.borrowers);
  add_containers(out, status.containers);
  return std::move(out).text();
}

}  // namespace spillway
