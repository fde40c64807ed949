#include "swap/settings.h"

#include <nlohmann/json.hpp>

namespace spillway::swap {
namespace {

constexpr int kSettingsVersion = 1;

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Settings, host, agent_socket, areas, size,
                                                borrow_limit, disk_limit, transport, modelled,
                                                page_whole_host, huge_page_size, compressed_tier)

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
