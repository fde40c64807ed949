#include "agent/metrics.h"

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
    name_ = fmt::format("spillway_{}_{}{}", scope, name, is_counter ? "_total" : "");
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name_, help,
                         is_counter ? "counter" : "gauge");
  }

  void sample(uint64_t value, std::string_view labels = "") {
    text_ += fmt::format("{}{} {}\n", name_, labels, value);
  }

  void sample_each(const std::vector<BorrowerStatus>& borrowers, const auto& value_of) {
    for (const BorrowerStatus& borrower : borrowers) {
      sample(value_of(borrower),
             fmt::format(R"({{pid="{}",name="{}"}})", borrower.pid, label_value(borrower.name)));
    }
  }

  std::string text() && { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

}  // namespace

std::string format_metrics(const HostStatus& status) {
  Exposition out;
  out.family("host", "info", FigureKind::kGauge, "Names this host and its rack.");
  out.sample(1, fmt::format(R"({{host="{}",rack="{}"}})", label_value(status.site.host),
                            label_value(status.site.rack)));
  out.family("host", "peers", FigureKind::kGauge, "Hosts that a borrower may ask for memory.");
  out.sample(status.peers);
  out.family("host", "borrowers", FigureKind::kGauge, "This host's own borrowers.");
  out.sample(status.borrowers.size());
  for (const auto& figure : kDonorFigures) {
    out.family("donor", figure.name, figure.kind, figure.help);
    out.sample(status.donor.*figure.value);
  }
  for (const auto& figure : kVolumeFigures) {
    out.family("volume", figure.name, figure.kind, figure.help);
    out.sample_each(status.borrowers, [&](const auto& each) { return each.volume.*figure.value; });
  }
  out.family("volume", "waiting_for_room", FigureKind::kGauge, "1 while page-outs have no room.");
  out.sample_each(status.borrowers, [](const auto& each) { return each.volume.waiting_for_room; });
  out.family("volume", "responsive", FigureKind::kGauge, "0 if the volume's figures are stale.");
  out.sample_each(status.borrowers, [](const auto& each) { return each.responsive; });
  return std::move(out).text();
}

}  // namespace spillway
