#include "swap/settings.h"

#include <nlohmann/json.hpp>

namespace spillway::swap {
namespace {

constexpr int kSettingsVersion = 1;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Settings, host, agent_socket, areas, is_split, size,
                                                transport, modelled, is_fenced_though_modelled,
                                                page_whole_host, huge_page_size, compressed_tier,
                                                of_volumes)

std::vector<std::string> Settings::changes_in(const Settings& wanted) const {
  std::vector<std::string> names;
  for (const auto& [name, is_same] :
       {std::pair{"swap_areas", areas == wanted.areas || (is_split && wanted.areas == 1)},
        {"swap_size", size == wanted.size},
        {"swap_transport", transport == wanted.transport},
        {"modelled", modelled == wanted.modelled},
        {"page_whole_host", page_whole_host == wanted.page_whole_host},
        {"huge_page_size", huge_page_size == wanted.huge_page_size},
        {"compressed_tier", compressed_tier == wanted.compressed_tier}}) {
    if (!is_same) {
      names.emplace_back(name);
    }
  }
  for (const auto& [name, value] : wanted.of_volumes) {
    if (of_volumes.contains(name) && of_volumes.at(name) != value) {
      names.push_back(name);
    }
  }
  return names;
}

Result<Protection> Settings::protection() const {
  return Protection::parse(
      of_volumes.contains(kProtectionSetting) ? of_volumes.at(kProtectionSetting) : "");
}

std::string Settings::to_string() const {
  nlohmann::json json = *this;
  json["version"] = kSettingsVersion;
  return json.dump();
}

Result<Settings> Settings::parse(std::string_view text) {
  try {
    const auto json = nlohmann::json::parse(text);
    if (json.at("version") != kSettingsVersion) {
      return failure("the swap's settings are of version {}, which this release does not know",
                     json.at("version").dump());
    }
    return json.get<Settings>();
  } catch (const nlohmann::json::exception& error) {
    return failure("bad swap settings: {}", error.what());
  }
}

}  // namespace spillway::swap
