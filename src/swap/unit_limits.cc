#include "swap/unit_limits.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "adviser/settings.h"
#include "base/text.h"
#include "os/run_to_end.h"

namespace spillway::swap {
namespace {

using Properties = std::map<std::string, std::string>;

struct RaisedUnit {
  std::string cgroup;
  uint64_t cgroup_id = 0;
  Properties own;
  // What the drop-in of each of those held before and after. Empty if there was none.
  Properties drop_ins_before;
  Properties drop_ins_after;

  Path name() const { return Path(cgroup).filename(); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RaisedUnit, cgroup, cgroup_id, own, drop_ins_before,
                                                drop_ins_after)

Path drop_in_of(const RaisedUnit& unit, const std::string& property) {
  return fmt::format("/run/systemd/system.control/{}.d/50-{}.conf", unit.name().string(), property);
}

Properties read_drop_ins(const RaisedUnit& unit) {
  Properties texts;
  for (const auto& [property, value] : unit.own) {
    texts[property] = read_file(drop_in_of(unit, property)).value_or("");
  }
  return texts;
}

// In one call, since each makes systemd write all of the unit's memory settings.
Status set_properties(const RaisedUnit& unit, const Properties& properties) {
  std::vector<std::string> words = {"/bin/systemctl", "set-property", "--runtime", "--",
                                    unit.name()};
  for (const auto& [property, value] : properties) {
    words.push_back(fmt::format("{}={}", property, value));
  }
  return run_to_end(words);
}

Status raise_unit(const adviser::Record& record, const Cgroup& cgroup) {
  const std::optional<uint64_t> limit = cgroup.limit();
  RaisedUnit unit{record.cgroup, cgroup.id()};
  Properties raised;
  if (limit.value_or(Cgroup::kUnlimited) > record.configured) {
    unit.own["MemoryMax"] = std::to_string(record.configured);
    raised["MemoryMax"] = limit ? std::to_string(*limit) : "infinity";
  }
  if (const auto high = record.original.find(adviser::kThrottleFile);
      high != record.original.end() && high->second != "max") {
    unit.own["MemoryHigh"] = high->second;
    raised["MemoryHigh"] = "infinity";
  }
  if (raised.empty()) {
    return {};
  }
  unit.drop_ins_before = read_drop_ins(unit);
  TRY(set_properties(unit, raised));
  unit.drop_ins_after = read_drop_ins(unit);
  TRY(make_directories(kRaisedUnits));
  const Path note = kRaisedUnits / unit.name();
  const bool was_raised = unit.drop_ins_after == unit.drop_ins_before && read_file(note);
  return was_raised ? Status() : replace_file(note, nlohmann::json(unit).dump());
}

// Its owner may have edited its files meanwhile. A reload would have systemd read them, but would
// also lower the limit of every other paged unit.
Properties own_limits_now(const RaisedUnit& unit) {
  if (unit.drop_ins_after == unit.drop_ins_before) {
    return unit.own;  // It is transient, and so has no files of its owner's.
  }
  for (const auto& [property, text] : unit.drop_ins_before) {
    (void)write_file(drop_in_of(unit, property), text);
  }
  const Result<std::string> text = output_of({"/bin/systemctl", "cat", "--", unit.name()});
  if (!text) {
    return unit.own;
  }
  Properties limits;
  for (const auto& [property, value] : unit.own) {
    limits[property] = "infinity";
  }
  std::istringstream files(*text);
  for (std::string line; std::getline(files, line);) {
    std::erase_if(line, [](unsigned char letter) { return std::isspace(letter) != 0; });
    const size_t sign = line.find('=');
    if (const auto limit = limits.find(line.substr(0, sign)); limit != limits.end()) {
      limit->second = line.substr(sign + 1);
    }
  }
  return limits;
}

bool can_have_its_own_limit(const RaisedUnit& unit) {
  const Result<Cgroup> cgroup = Cgroup::open(unit.cgroup);
  if (!cgroup || cgroup->is_empty()) {
    return cgroup || ::access(unit.cgroup.c_str(), F_OK) != 0;
  }
  if (cgroup->id() != unit.cgroup_id) {  // A later run, which may have grown into the raised limit.
    return unit.own.contains("MemoryMax") && cgroup->usage() <= to_number(unit.own.at("MemoryMax"));
  }
  const std::optional<adviser::Record> record = adviser::load_record(unit.cgroup);
  return record && record->stats.waiting == 0 && cgroup->usage() <= record->configured;
}

std::vector<RaisedUnit> units_that_are_due() {
  std::vector<RaisedUnit> units;
  for (const Path& note : list_folder(kRaisedUnits).value_or({})) {
    const auto json =
        nlohmann::json::parse(read_file(note).value_or(""), nullptr, /*allow_exceptions=*/false);
    if (json.is_object() && can_have_its_own_limit(json.get<RaisedUnit>())) {
      units.push_back(json.get<RaisedUnit>());
    }
  }
  return units;
}

}  // namespace

void tell_systemd_of_raised_limits(const std::vector<adviser::Record>& records) {
  if (::access("/run/systemd/system", F_OK) != 0) {
    return;
  }
  for (const adviser::Record& record : records) {
    const Path type = Path(record.cgroup).extension();
    const Result<Cgroup> cgroup = Cgroup::open(record.cgroup);
    if (!cgroup || (type != ".service" && type != ".scope" && type != ".slice")) {
      continue;
    }
    if (const Status told = raise_unit(record, *cgroup); !told) {
      spdlog::warn("{}, so systemd's next reload may lower that limit", told.error().message);
    }
  }
}

bool has_unit_limits_to_give_back() {
  return !units_that_are_due().empty();
}

void give_unit_limits_back() {
  for (const RaisedUnit& unit : units_that_are_due()) {
    if (read_drop_ins(unit) == unit.drop_ins_after) {    // Or its owner has set another since.
      (void)set_properties(unit, own_limits_now(unit));  // A transient unit may be gone.
      for (const auto& [property, text] : unit.drop_ins_before) {
        if (text.empty()) {
          ::unlink(drop_in_of(unit, property).c_str());
        }
      }
    }
    ::unlink((kRaisedUnits / unit.name()).c_str());
  }
  ::rmdir(kRaisedUnits.c_str());
}

}  // namespace spillway::swap
