#include "adviser/record.h"

#include <linux/limits.h>
#include <spdlog/spdlog.h>
#include <sys/xattr.h>

#include <nlohmann/json.hpp>

#include "adviser/homecoming.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"

// A field that is missing keeps its default, so an upgraded agent reads what the last one wrote.
namespace spillway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PodContainer, pod_namespace, pod, container)

static void to_json(nlohmann::json& json, const ContainerStats& stats) {
  for (const auto& figure : kContainerFigures) {
    json[figure.name] = stats.*figure.value;
  }
}

static void from_json(const nlohmann::json& json, ContainerStats& stats) {
  for (const auto& figure : kContainerFigures) {
    stats.*figure.value = json.value(figure.name, uint64_t{0});
  }
}

namespace engine {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Sizes, total, total_multiple, resident)
}

namespace adviser {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Record, agent, cgroup, name, pod, termination_log,
                                                supervisor, sizes, swap_quota, original, configured,
                                                imposed, imposed_before, keeps_owners_limit, loan,
                                                may_be_frozen, is_frozen_for_loan, size_at_shortage,
                                                is_let_go, stats, kill_reason, killed_past_total)

namespace {

constexpr const char* kAttribute = "trusted.spillway";
constexpr const char* kReleasedAttribute = "trusted.spillway.released";

Status write_record(const Cgroup& cgroup, const char* attribute, const Record& record, int flags) {
  const std::string text = nlohmann::json(record).dump(-1, ' ', /*ensure_ascii=*/false,
                                                       nlohmann::json::error_handler_t::replace);
  if (::setxattr(cgroup.folder().c_str(), attribute, text.data(), text.size(), flags) < 0) {
    return errno_failure("set the attribute {} of {}", attribute, cgroup.path().string());
  }
  return {};
}

std::optional<Record> read_record(const Path& cgroup, const char* attribute) {
  if (::getxattr(cgroup.c_str(), attribute, nullptr, 0) < 0) {
    return std::nullopt;
  }
  std::string text(XATTR_SIZE_MAX, '\0');
  const ssize_t length = ::getxattr(cgroup.c_str(), attribute, text.data(), text.size());
  if (length < 0) {
    return std::nullopt;
  }
  try {
    return nlohmann::json::parse(text.begin(), text.begin() + length).get<Record>();
  } catch (const nlohmann::json::exception& error) {
    spdlog::warn("ignoring the attribute {} of {}: {}", attribute, cgroup.string(), error.what());
    return std::nullopt;
  }
}

}  // namespace

Status create_record(const Cgroup& cgroup, const Record& record) {
  return write_record(cgroup, kAttribute, record, 0);
}

void save_record(const Cgroup& cgroup, const Record& record) {
  (void)write_record(cgroup, kAttribute, record, XATTR_REPLACE);
}

std::optional<Record> load_record(const Path& cgroup) {
  return read_record(cgroup, kAttribute);
}

void remove_record(const Cgroup& cgroup) {
  ::removexattr(cgroup.folder().c_str(), kAttribute);
}

bool has_record(const Path& cgroup) {
  return ::getxattr(cgroup.c_str(), kAttribute, nullptr, 0) >= 0;
}

void save_released_record(const Cgroup& cgroup, const Record& record) {
  (void)write_record(cgroup, kReleasedAttribute, record, 0);
}

std::optional<Record> load_released_record(const Path& cgroup) {
  return read_record(cgroup, kReleasedAttribute);
}

std::optional<Record> load_either_record(const Path& cgroup) {
  return has_record(cgroup) ? load_record(cgroup) : load_released_record(cgroup);
}

void remove_released_record(const Path& cgroup) {
  ::removexattr(cgroup.c_str(), kReleasedAttribute);
}

// The limit is read first, since the adviser saves the record before it writes one.
std::optional<uint64_t> owners_limit_of(const Cgroup& cgroup) {
  const std::optional<uint64_t> limit = cgroup.limit();
  const std::optional<Record> record = load_either_record(cgroup.folder());
  if (!record || is_owners_limit(*record, limit.value_or(Cgroup::kUnlimited))) {
    return limit;
  }
  return record->configured < Cgroup::kUnlimited ? std::optional(record->configured) : std::nullopt;
}

bool has_lost_its_run(const Cgroup& cgroup, const Record& record) {
  return record.supervisor == Supervisor::kRun && !Cgroup::is_claimed(cgroup.folder());
}

std::string agent_name(const Path& agent_socket) {
  std::error_code ignored;
  return std::filesystem::weakly_canonical(std::filesystem::absolute(agent_socket), ignored);
}

std::vector<Record> find_records(const Path& agent_socket, decltype(&load_record) load) {
  const std::string agent = agent_name(agent_socket);
  std::vector<Record> records;
  for (const CgroupMount& mount : cgroup_mounts_of(::getpid(), "memory").value_or({})) {
    (void)for_each_cgroup(mount.point, [&](const Path& cgroup) {
      std::optional<Record> record = load(cgroup);
      if (record && record->agent == agent &&
          std::ranges::count(records, record->cgroup, &Record::cgroup) == 0) {
        records.push_back(*std::move(record));
      }
    });
  }
  return records;
}

}  // namespace adviser
}  // namespace spillway
