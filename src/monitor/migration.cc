#include "monitor/migration.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"
#include "limits/holds.h"
#include "limits/opt_in.h"

namespace spillway::monitor {
namespace {

using Json = nlohmann::json;

constexpr const char* kRecord = "trusted.spillway";
// The old guard process undoes writes to a cgroup that has a record, but not to one with this.
constexpr const char* kReleasedRecord = "trusted.spillway.released";
constexpr const char* kPodRecord = "trusted.spillway.pod";
constexpr const char* kFenceKeeper = "trusted.spillway.fence";
constexpr const char* kClosedByFence = "trusted.spillway.closed";

// It lifts a unit's MemorySwapMax=. Without it a reload could leave a paged unit too little.
constexpr const char* kRuntimeUnits = "/run/systemd/system";
constexpr const char* kDropIn = "zz-spillway.conf";
constexpr std::string_view kDropInHeading = "# While Spillway pages ";
constexpr std::string_view kEndlessSwap = "MemorySwapMax=infinity";

std::optional<std::string> read_old_record(const Path& cgroup) {
  const std::optional<std::string> record = read_attribute(cgroup, kRecord);
  return record ? record : read_attribute(cgroup, kReleasedRecord);
}

uint64_t old_total_of(const Json& record) {
  const Json& sizes = record.at("sizes");
  const uint64_t limit = record.at("configured");
  const uint64_t total = sizes.at("total");
  const uint64_t multiple = sizes.at("total_multiple");
  return total + multiple + sizes.at("resident").get<uint64_t>() == 0
             ? Cgroup::kUnlimited
             : round_down(std::max({limit, total, limit * multiple}), kPageSize);
}

limits::Label label_from(const Json& record, int cgroup_version) {
  const Json& pod = record.at("pod");
  limits::Label label{.agent = record.at("agent"),
                      .name = record.at("name"),
                      .pod = {pod.at("pod_namespace"), pod.at("pod"), pod.at("container")},
                      .supervisor = record.at("supervisor"),
                      .original = record.at("original")};
  if (label.is_job()) {
    label.resident = record.at("configured");
    label.total = record.at("sizes").at("total");
  } else if (cgroup_version == 2) {
    label.resident = round_down(record.at("sizes").at("resident"), kPageSize);
  }
  return label;
}

// On cgroup v1 the processes were moved to a cgroup of the freezer, or of version 2.
void thaw(const Cgroup& cgroup) {
  if (cgroup.version() == 2) {
    return (void)write_file(cgroup.folder() / "cgroup.freeze", "0");
  }
  const std::string name = fmt::format("spillway-frozen-{}", cgroup.id());
  for (const pid_t process : cgroup.processes()) {
    for (const std::string_view hierarchy : {"freezer", ""}) {
      if (const Path frozen = cgroup_of(process, hierarchy).value_or(Path());
          frozen.filename() == name) {
        (void)write_file(frozen.parent_path() / "cgroup.procs", std::to_string(process));
        ::rmdir(frozen.c_str());
      }
    }
  }
}

void restore_setting(const Path& cgroup, const char* attribute, const char* file,
                     uint64_t imposed) {
  if (const std::optional<std::string> own = read_attribute(cgroup, attribute)) {
    if (read_limit(cgroup / file) == imposed) {
      (void)write_file(cgroup / file, *own);
    }
    remove_attribute(cgroup, attribute);
  }
}

void restore_inner_limits(const Cgroup& container) {
  (void)for_each_cgroup(container.folder(), [](const Path& inner) {
    restore_setting(inner, "trusted.spillway.opened", kSwapMax, Cgroup::kUnlimited - kPageSize);
    restore_setting(inner, "trusted.spillway.min", "memory.min", kPageSize);
  });
}

// The host's own services stay closed, since the package's settings close them too.
void lift_fence_of_version2(const std::string& agent) {
  const Path root = root_of_cgroups("memory");
  if (!host_has_cgroup_v2() || read_attribute(root, kFenceKeeper) != agent) {
    return;
  }
  for (const char* unit : {"system.slice", "user.slice", "init.scope"}) {
    remove_attribute(root / unit, kClosedByFence);
  }
  (void)for_each_cgroup(
      root, [](const Path& cgroup) { restore_setting(cgroup, kClosedByFence, kSwapMax, 0); });
  remove_attribute(root, "trusted.spillway.raising");
  remove_attribute(root, kFenceKeeper);
}

Path cgroup_named_in(const std::string& drop_in) {
  return drop_in.starts_with(kDropInHeading)
             ? drop_in.substr(0, drop_in.find('\n')).substr(kDropInHeading.size())
             : "";
}

// It was the old agent that held a unit to its total, so from now on the drop-in has to. The
// owner's own allowance is kept if it covers that total.
void end_swap_of_unit(const Path& file, const Path& cgroup, const limits::Label& label,
                      uint64_t overrun) {
  std::string text = read_file(file).value_or("");
  const size_t setting = text.find(kEndlessSwap);
  if (cgroup_named_in(text) != cgroup || setting == std::string::npos) {
    return;
  }
  const auto own = label.original.find(kSwapMax);
  const uint64_t owners = own == label.original.end() ? 0 : to_number(own->second);
  const uint64_t allowance = owners >= overrun ? owners : 2 * overrun;
  text.replace(setting, kEndlessSwap.size(), fmt::format("MemorySwapMax={}", allowance));
  (void)replace_file(file, text);
  (void)write_file(cgroup / kSwapMax, std::to_string(allowance));
}

// Returns whether it has gone.
bool remove_drop_in_of_ended_unit(const Path& file) {
  const std::string text = read_file(file).value_or("");
  const Path cgroup = cgroup_named_in(text);
  if (cgroup.empty()) {
    return true;
  }
  const std::optional<limits::Label> label = limits::read_label(cgroup);
  if (label && (text.find(kEndlessSwap) == std::string::npos ||
                (label->original.contains(kSwapMax) && label->original.at(kSwapMax) != "max"))) {
    return false;
  }
  ::unlink(file.c_str());
  ::rmdir(file.parent_path().c_str());
  return true;
}

}  // namespace

void Migration::begin(const Path& agent_socket) {
  const std::string agent = limits::agent_name(agent_socket);
  lift_fence_of_version2(agent);
  for (const Path& folder : list_folder(kRuntimeUnits).value_or({})) {
    if (::access((folder / kDropIn).c_str(), F_OK) == 0) {
      drop_ins_.push_back(folder / kDropIn);
    }
  }
  const auto is_of_old_release = [](const Path& cgroup) {
    return read_old_record(cgroup) || read_attribute(cgroup, kPodRecord);
  };
  for (const Path& path : find_cgroups(is_of_old_release)) {
    try {
      take_over(path, agent);
    } catch (const Json::exception& error) {
      spdlog::warn("ignoring the attribute {} of {}: {}", kRecord, path.string(), error.what());
    }
  }
}

void Migration::take_over(const Path& path, const std::string& agent) {
  Result<Cgroup> cgroup = Cgroup::open(path);
  if (!cgroup) {
    return;
  }
  if (const std::optional<std::string> pod = read_attribute(path, kPodRecord)) {
    std::array<uint64_t, 3> limits{};  // The owner's, and the last two that were imposed.
    std::memcpy(limits.data(), pod->data(), std::min(pod->size(), sizeof limits));
    Debt& debt = debts_.emplace_back(*std::move(cgroup), kPodRecord);
    debt.own_limit = limits[0];
    debt.imposed_limits = {limits[1], limits[2]};
    debt.is_pod = true;
    return;
  }
  const std::string text = read_old_record(path).value_or("");
  const Json record = Json::parse(text);
  if (record.at("agent") != agent) {
    return;
  }
  const bool was_paged = read_attribute(path, kRecord).has_value();
  const limits::Label label = label_from(record, cgroup->version());
  const uint64_t total = old_total_of(record);
  if (was_paged) {
    (void)limits::write_label(path, label);
    (void)write_attribute(path, kReleasedRecord, text);
    remove_attribute(path, kRecord);
  } else if (!record.value("is_let_go", false) && !limits::read_label(path)) {
    // `swap off` had closed swap to it. It is empty of pages there, so a job must not be squeezed.
    limits::Label closed = label;
    closed.supervisor = label.is_job() ? Supervisor::kAttach : label.supervisor;
    (void)limits::opt_in(*cgroup, closed, total);
    (void)limits::write_label(path, label);
  }
  if (record.value("may_be_frozen", false)) {
    thaw(*cgroup);
  }
  restore_inner_limits(*cgroup);
  for (const char* file : {"memory.swap.high", "memory.zswap.max", "memory.zswap.writeback"}) {
    if (label.original.contains(file)) {
      (void)write_file(path / file, label.original.at(file));
    }
  }
  if (label.is_job()) {
    return remove_attribute(path, kReleasedRecord);
  }
  const uint64_t resident =
      label.resident != 0 ? label.resident : uint64_t{record.at("configured")};
  for (const Path& drop_in : drop_ins_) {
    if (total < Cgroup::kUnlimited) {
      end_swap_of_unit(drop_in, path, label, minus_or_zero(total, resident));
    }
  }
  const bool has_high = cgroup->version() == 2 && label.resident == 0;
  Debt& debt = debts_.emplace_back(*std::move(cgroup), kReleasedRecord);
  debt.own_limit = record.at("configured");
  debt.imposed_limits = {record.at("imposed"), record.at("imposed_before"),
                         std::min(total + 2 * kPageSize, Cgroup::kUnlimited - 2 * kPageSize)};
  if (has_high) {
    const auto own = label.original.find(kMemoryHigh);
    debt.own_high = parse_number<uint64_t>(own == label.original.end() ? "" : own->second)
                        .value_or(Cgroup::kUnlimited);
  }
}

void Migration::go_on(bool has_swap) {
  debts_.remove_if([&](Debt& debt) { return debt.cgroup.removed() || settle(debt, has_swap); });
  std::erase_if(drop_ins_, remove_drop_in_of_ended_unit);
}

// Returns whether it is done. On cgroup v2 the kernel kills if it cannot reclaim down to a new
// limit, so memory.high brings the container under that first.
bool Migration::settle(Debt& debt, bool has_swap) {
  const Cgroup& cgroup = debt.cgroup;
  if (debt.writer.is_busy()) {
    return false;
  }
  const uint64_t limit = cgroup.limit().value_or(Cgroup::kUnlimited);
  if (limit != debt.own_limit && std::ranges::count(debt.imposed_limits, limit) != 0) {
    if (cgroup.usage() > limits::margin_under(debt.own_limit) && limit > debt.own_limit &&
        has_swap && debt.own_high && debt.writer.read() > limits::margin_under(debt.own_limit)) {
      debt.writer.set(limits::margin_under(debt.own_limit), LimitWriter::Pace::kAtOnce);
      return false;
    }
    if (cgroup.usage() > debt.own_limit) {
      if (has_swap && cgroup.version() == 1 && !debt.is_pod) {
        debt.writer.set(debt.own_limit, LimitWriter::Pace::kAtOnce);
      }
      return false;
    }
    if (!cgroup.set_limit(debt.own_limit)) {
      return false;
    }
  }
  if (debt.own_high == Cgroup::kUnlimited) {
    (void)limits::note_margin(cgroup.folder(), Cgroup::kUnlimited);  // The monitor moves it on.
  } else if (debt.own_high && debt.writer.read() != *debt.own_high) {
    debt.writer.set(*debt.own_high, LimitWriter::Pace::kAtOnce);
    return false;
  }
  remove_attribute(cgroup.folder(), debt.attribute);
  return true;
}

}  // namespace spillway::monitor
