#include "oci/state.h"

#include <map>
#include <nlohmann/json.hpp>

#include "container/cgroups/cgroup.h"

namespace spillway::oci {
namespace {

constexpr std::string_view kPrefix = "spillway.";

struct State {
  std::string id;
  pid_t process = 0;
  std::map<std::string, std::string> annotations;
};

struct Wishes {
  bool enabled = false;
  AttachRequest request;
};

Result<State> parse(std::string_view text) {
  try {
    const auto json = nlohmann::json::parse(text);
    State state{.id = json.at("id"), .process = json.at("pid")};
    if (json.contains("annotations") && !json["annotations"].is_null()) {
      json["annotations"].get_to(state.annotations);
    }
    return state;
  } catch (const nlohmann::json::exception& error) {
    return failure(
        "standard input is not a container's state ({}); this command is for an OCI runtime to "
        "call, as a createRuntime hook",
        error.what());
  }
}

Status take(std::string_view key, const std::string& value, Wishes& wishes) {
  if (key == "enable" || key == "trust-io-uring") {
    if (value != "true" && value != "false") {
      return failure("expected true or false");
    }
    (key == "enable" ? wishes.enabled : wishes.request.trust_io_uring) = value == "true";
  } else if (key == "memory") {
    TRY_ASSIGN(wishes.request.resident, parse_size(value));
  } else if (key == "borrow-limit") {
    TRY_ASSIGN(wishes.request.borrow_limit, parse_size(value));
  } else if (key == "disk-limit") {
    TRY_ASSIGN(wishes.request.disk_limit, parse_size(value));
  } else if (key == "pager-cpus") {
    TRY_ASSIGN(wishes.request.pager_cpus, Cpus::parse(value));
  } else if (key == "protection") {
    TRY(Protection::parse(value));
    wishes.request.protection = value;
  } else {
    return failure(
        "expected enable, memory, borrow-limit, disk-limit, pager-cpus, protection or "
        "trust-io-uring");
  }
  return {};
}

}  // namespace

Result<std::optional<AttachRequest>> read_state(std::string_view json) {
  TRY_ASSIGN(const State state, parse(json));
  Wishes wishes;
  for (const auto& [key, value] : state.annotations) {
    if (key.starts_with(kPrefix)) {
      if (const Status taken = take(key.substr(kPrefix.size()), value, wishes); !taken) {
        return taken.error().within(fmt::format("the annotation {}", key));
      }
    }
  }
  if (!wishes.enabled) {
    return std::nullopt;
  }
  TRY_ASSIGN(wishes.request.cgroup, Cgroup::path_of(state.process));
  wishes.request.process = state.process;
  wishes.request.name = state.id;
  return wishes.request;
}

}  // namespace spillway::oci
