#include "oci/state.h"

#include <nlohmann/json.hpp>

#include "container/cgroups/cgroup.h"
#include "oci/annotations.h"

namespace spillway::oci {
namespace {

struct State {
  std::string id;
  pid_t process = 0;
  std::string bundle;
  Annotations annotations;
};

Result<State> parse(std::string_view text) {
  try {
    const auto json = nlohmann::json::parse(text);
    State state{.id = json.at("id"), .process = json.at("pid"), .bundle = json.value("bundle", "")};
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

}  // namespace

Result<NewContainer> read_state(std::string_view json) {
  TRY_ASSIGN(const State state, parse(json));
  TRY_ASSIGN(Wishes wishes, read_wishes(state.annotations));
  if (!wishes.enabled.value_or(false)) {
    return NewContainer{.process = state.process,
                        .opts_out = wishes.enabled.has_value() && !is_of_a_pod(state.annotations)};
  }
  AttachRequest& request = wishes.request;
  TRY_ASSIGN(request.cgroup, Cgroup::path_of(state.process));
  if (wishes.enabled_by_pod) {
    TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(request.cgroup));
    if (const std::optional<uint64_t> limit = cgroup.limit(); !limit || *limit < request.resident) {
      return NewContainer{.process = state.process};
    }
  }
  request.pod = read_pod_container(state.annotations);
  request.name = request.pod.empty() ? state.id : "";
  return NewContainer{.process = state.process, .request = request};
}

}  // namespace spillway::oci
