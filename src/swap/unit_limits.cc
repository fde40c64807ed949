#include "swap/unit_limits.h"

#include <spdlog/spdlog.h>

#include <iomanip>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "adviser/homecoming.h"
#include "adviser/pod_limit.h"
#include "adviser/settings.h"
#include "adviser/unit_drop_in.h"
#include "base/text.h"
#include "os/run_to_end.h"
#include "os/service_manager.h"

namespace spillway::swap {
namespace {

using Properties = std::map<std::string, std::string>;

constexpr std::array kRaisedProperties = {"MemoryMax", "MemoryLimit", "MemoryHigh"};

struct RaisedUnit {
  std::string cgroup;
  uint64_t cgroup_id = 0;
  bool is_transient = false;
  bool is_pod = false;
  Properties own;
  Properties drop_ins_before;  // What the drop-in of each of those held. Empty if there was none.
  std::set<std::string>
      raised;  // Each PROPERTY=VALUE that systemd has been told, or is about to be.

  Path name() const { return adviser::unit_name_of(cgroup); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RaisedUnit, cgroup, cgroup_id, is_transient, is_pod,
                                                own, drop_ins_before, raised)

std::optional<RaisedUnit> read_note(const Path& note) {
  const auto json =
      nlohmann::json::parse(read_file(note).value_or(""), nullptr, /*allow_exceptions=*/false);
  return json.is_object() ? std::optional(json.get<RaisedUnit>()) : std::nullopt;
}

// Where `set-property --runtime` writes.
Path drop_in_of(const RaisedUnit& unit, const std::string& property) {
  return fmt::format("/run/systemd/{}/{}.d/50-{}.conf",
                     unit.is_transient ? "transient" : "system.control", unit.name().string(),
                     property);
}

// A copy of that, which a reload reads last.
Path last_drop_in_of(const RaisedUnit& unit, const std::string& property) {
  return drop_in_of(unit, property).replace_filename(fmt::format("zz-spillway-{}.conf", property));
}

// Where the owner's `set-property` writes. At a reload, that hides ours.
Path lasting_drop_in_of(const RaisedUnit& unit, const std::string& property) {
  return fmt::format("/etc/systemd/system.control/{}.d/50-{}.conf", unit.name().string(), property);
}

// A name for it that is read just before ours. It still holds after a reboot, and the owner's next
// `set-property` outranks both.
Path set_aside(Path drop_in) {
  return drop_in.replace_filename(drop_in.stem().string() + "-own.conf");
}

Result<std::string> property_of(const RaisedUnit& unit, const std::string& property) {
  return output_of(
      {"/bin/systemctl", "show", "--value", "--property=" + property, "--", unit.name()});
}

// Nothing if it is "infinity".
std::optional<uint64_t> limit_of(const RaisedUnit& unit, const std::string& property) {
  const std::string line = property_of(unit, property).value_or("");
  return parse_number<uint64_t>(line.substr(0, line.find('\n')));
}

// The files that one of the unit's properties lists, but for those that have gone since systemd
// read them, as the drop-in of a paged unit has.
Result<std::vector<Path>> files_in(const RaisedUnit& unit, const std::string& property) {
  TRY_ASSIGN(const std::string listed, property_of(unit, property));
  std::vector<Path> files;
  std::istringstream words(listed);
  for (std::string file; words >> std::quoted(file);) {
    if (std::error_code gone; exists(std::filesystem::symlink_status(file, gone))) {
      files.emplace_back(file);
    }
  }
  return files;
}

// A reload reads drop-ins by name. The copy is made only where it is needed, since it also outranks
// what the owner writes later.
Status keep_through_reloads(const RaisedUnit& unit, const Properties& raised) {
  TRY_ASSIGN(const std::vector<Path> drop_ins, files_in(unit, "DropInPaths"));
  for (const auto& [property, value] : raised) {
    const Path ours = drop_in_of(unit, property);
    const Path lasting = lasting_drop_in_of(unit, property);
    const bool hides = ::rename(lasting.c_str(), set_aside(lasting).c_str()) < 0 &&
                       ::access(lasting.c_str(), F_OK) == 0;
    const auto wins = [&ours, &name = property](const Path& other) {
      return other.parent_path() != ours.parent_path() && other.filename() > ours.filename() &&
             read_file(other).value_or(name).find(name) != std::string::npos;
    };
    if (hides || std::ranges::any_of(drop_ins, wins)) {
      TRY_ASSIGN(const std::string text, read_file(ours));
      TRY(replace_file(last_drop_in_of(unit, property), text));
    }
  }
  return {};
}

// A transient unit that lacks the drop-in is another of the same name.
void forget_what_the_owner_has_set_since(RaisedUnit& unit) {
  std::erase_if(unit.own, [&](const auto& property) {
    const std::string text = read_file(drop_in_of(unit, property.first)).value_or("");
    const auto is_there = [&](const std::string& line) {
      return text.find(line + '\n') != text.npos;
    };
    return text.empty() ? unit.is_transient : std::ranges::none_of(unit.raised, is_there);
  });
  std::erase_if(unit.drop_ins_before,
                [&](const auto& property) { return !unit.own.contains(property.first); });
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

// The limits that its owner had given a container, if it has higher ones now.
Properties own_limits_of(const adviser::Record& record) {
  Properties own{{"MemoryMax", record.configured < Cgroup::kUnlimited
                                   ? std::to_string(record.configured)
                                   : "infinity"}};
  if (const auto high = record.original.find(adviser::kThrottleFile);
      high != record.original.end() && high->second != "max") {
    own["MemoryHigh"] = high->second;
  } else if (adviser::total_limit(record) <= record.configured &&
             !limit_of({.cgroup = record.cgroup}, "MemoryHigh")) {
    return {};
  }
  return own;
}

// The note goes first, so that this may be killed at any point.
Status raise_unit(const Cgroup& cgroup, Properties own) {
  const Path name = adviser::unit_name_of(cgroup.path());
  RaisedUnit unit = read_note(kRaisedUnits / name).value_or(RaisedUnit());
  forget_what_the_owner_has_set_since(unit);
  unit.cgroup = cgroup.path();
  unit.cgroup_id = cgroup.id();
  unit.is_pod = adviser::own_limit_of_raised_pod(cgroup.path()).has_value();
  unit.is_transient = ::access(("/run/systemd/transient" / name).c_str(), F_OK) == 0;
  // runc uses the older name on cgroup v1, and a MemoryMax= would outrank all its later updates.
  const char* const killing =
      !limit_of(unit, "MemoryMax") && limit_of(unit, "MemoryLimit") ? "MemoryLimit" : "MemoryMax";
  own.emplace(killing, own.at("MemoryMax"));
  // Not "infinity", which systemd takes for unset.
  Properties raised{{killing, std::to_string(cgroup.limit().value_or(INT64_MAX))}};
  if (const std::optional<uint64_t> high = limit_of(unit, "MemoryHigh")) {
    own["MemoryHigh"] = std::to_string(*high);  // It may have been set since the admission.
  }
  if (own.contains("MemoryHigh")) {
    raised["MemoryHigh"] = "infinity";
  }
  for (const auto& [property, value] : raised) {
    if (unit.own.emplace(property, own.at(property)).second) {
      unit.drop_ins_before[property] = read_file(drop_in_of(unit, property)).value_or("");
    }
    unit.raised.insert(fmt::format("{}={}", property, value));
  }
  TRY(make_directories(kRaisedUnits));
  TRY(replace_file(kRaisedUnits / name, nlohmann::json(unit).dump()));
  TRY(set_properties(unit, raised));
  return keep_through_reloads(unit, raised);
}

// Its own file and then its drop-ins, in the order in which they count.
Result<std::string> settings_of(const RaisedUnit& unit) {
  std::string settings;
  for (const char* property : {"FragmentPath", "DropInPaths"}) {
    TRY_ASSIGN(const std::vector<Path> files, files_in(unit, property));
    for (const Path& file : files) {
      TRY_ASSIGN(const std::string text, read_file(file));
      settings += text + '\n';
    }
  }
  return settings;
}

// Its owner may have edited its files meanwhile. A reload would have systemd read them, but would
// also lower the limit of every other paged unit.
Properties own_limits_now(const RaisedUnit& unit) {
  if (unit.is_transient) {
    return unit.own;  // It has no files of its owner's.
  }
  for (const auto& [property, text] : unit.drop_ins_before) {
    (void)write_file(drop_in_of(unit, property), text);
    ::unlink(last_drop_in_of(unit, property).c_str());
  }
  const Result<std::string> text = settings_of(unit);
  if (text.value_or("").empty()) {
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

// A container that has been let go of can grow past the pod's own limit, and has no swap.
bool needs_a_raised_pod(const Path& member) {
  const std::optional<adviser::Record> record = adviser::load_record(member);
  return record ? record->stats.waiting != 0 : adviser::load_released_record(member).has_value();
}

bool can_have_its_own_limit(const RaisedUnit& unit) {
  const Result<Cgroup> cgroup = Cgroup::open(unit.cgroup);
  if (!cgroup || cgroup->is_empty()) {
    return cgroup || ::access(unit.cgroup.c_str(), F_OK) != 0;
  }
  const bool fits = std::ranges::any_of(unit.own, [&](const auto& limit) {
    return limit.first != "MemoryHigh" && cgroup->usage() <= to_number(limit.second);
  });
  if (cgroup->id() != unit.cgroup_id) {  // A later run, which may have grown into the raised limit.
    return fits;
  }
  if (unit.is_pod) {
    return fits && std::ranges::none_of(list_folder(unit.cgroup).value_or({}), needs_a_raised_pod);
  }
  const std::optional<adviser::Record> record = adviser::load_record(unit.cgroup);
  return record && record->stats.waiting == 0 && cgroup->usage() <= record->configured;
}

std::vector<RaisedUnit> units_that_are_due() {
  std::vector<RaisedUnit> units;
  for (const Path& note : list_folder(kRaisedUnits).value_or({})) {
    if (const std::optional<RaisedUnit> unit = read_note(note);
        unit && can_have_its_own_limit(*unit)) {
      units.push_back(*unit);
    }
  }
  return units;
}

}  // namespace

void tell_systemd_of_raised_limits(const std::vector<adviser::Record>& records) {
  if (!was_booted_by_systemd()) {
    return;
  }
  std::map<Path, Properties> own_limits;
  for (const adviser::Record& record : records) {
    if (adviser::is_system_unit(record.cgroup)) {
      own_limits[record.cgroup] = own_limits_of(record);
    }
    const Path pod = Path(record.cgroup).parent_path();
    if (const std::optional<uint64_t> limit = adviser::own_limit_of_raised_pod(pod)) {
      own_limits[pod] = {{"MemoryMax", std::to_string(*limit)}};
    }
  }
  for (const auto& [path, own] : own_limits) {
    const Result<Cgroup> cgroup = Cgroup::open(path);
    if (!cgroup || own.empty() || !adviser::is_system_unit(path)) {
      continue;
    }
    if (const Status told = raise_unit(*cgroup, own); !told) {
      spdlog::warn("{}, so systemd's next reload may lower that limit", told.error().message);
    }
  }
}

bool has_unit_limits_to_give_back() {
  return !units_that_are_due().empty();
}

void give_unit_limits_back() {
  for (RaisedUnit& unit : units_that_are_due()) {
    for (const char* property : kRaisedProperties) {  // For now, systemd may list either name.
      const Path lasting = lasting_drop_in_of(unit, property);
      (void)!::link(set_aside(lasting).c_str(), lasting.c_str());
    }
    forget_what_the_owner_has_set_since(unit);
    if (!unit.own.empty()) {
      (void)set_properties(unit, own_limits_now(unit));  // A transient unit may be gone.
      for (const auto& [property, text] : unit.drop_ins_before) {
        if (text.empty()) {
          ::unlink(drop_in_of(unit, property).c_str());
        }
      }
    }
    for (const char* property : kRaisedProperties) {
      ::unlink(last_drop_in_of(unit, property).c_str());
      if (const Path lasting = lasting_drop_in_of(unit, property);
          ::access(lasting.c_str(), F_OK) == 0) {
        ::unlink(set_aside(lasting).c_str());
      }
    }
    ::unlink((kRaisedUnits / unit.name()).c_str());
  }
  ::rmdir(kRaisedUnits.c_str());
}

}  // namespace spillway::swap
