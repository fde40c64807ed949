#include "limits/label.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/cgroup_walk.h"

namespace spillway {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PodContainer, pod_namespace, pod, container)

namespace limits {

// A field that is missing keeps its default, so an upgraded agent reads what the last one wrote.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Label, agent, name, pod, supervisor, resident,
                                                total, original)

namespace {

constexpr const char* kLabelAttribute = "trusted.spillway.label";

}  // namespace

Status write_label(const Path& cgroup, const Label& label) {
  return write_attribute(cgroup, kLabelAttribute,
                         nlohmann::json(label).dump(-1, ' ', /*ensure_ascii=*/false,
                                                    nlohmann::json::error_handler_t::replace));
}

std::optional<Label> read_label(const Path& cgroup) {
  const std::optional<std::string> text = read_attribute(cgroup, kLabelAttribute);
  try {
    return text ? std::optional(nlohmann::json::parse(*text).get<Label>()) : std::nullopt;
  } catch (const nlohmann::json::exception& error) {
    spdlog::warn("ignoring the attribute {} of {}: {}", kLabelAttribute, cgroup.string(),
                 error.what());
    return std::nullopt;
  }
}

void remove_label(const Path& cgroup) {
  remove_attribute(cgroup, kLabelAttribute);
}

std::string agent_name(const Path& agent_socket) {
  std::error_code ignored;
  return std::filesystem::weakly_canonical(std::filesystem::absolute(agent_socket), ignored);
}

std::vector<Path> find_labelled(const Path& agent_socket) {
  return find_cgroups([agent = agent_name(agent_socket)](const Path& cgroup) {
    return read_label(cgroup).value_or(Label()).agent == agent;
  });
}

}  // namespace limits
}  // namespace spillway
