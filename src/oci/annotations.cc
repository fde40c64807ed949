#include "oci/annotations.h"

#include "base/removed_pager.h"

namespace spillway::oci {
namespace {

constexpr std::string_view kPrefix = "spillway.";

std::string cri_annotation(const Annotations& annotations, const std::string& name) {
  const auto found = annotations.find("io.kubernetes.cri." + name);
  return found == annotations.end() ? "" : found->second;
}

Result<bool> parse_flag(const std::string& value) {
  if (value != "true" && value != "false") {
    return failure("expected true or false");
  }
  return value == "true";
}

Status take(std::string_view setting, const std::string& value, Wishes& wishes) {
  if (setting == "enable") {
    TRY_ASSIGN(wishes.enabled, parse_flag(value));
  } else if (setting == "memory") {
    TRY_ASSIGN(wishes.request.resident, parse_size(value));
  } else if (setting == "total") {
    TRY_ASSIGN(wishes.request.total, parse_size(value));
  } else if (setting == "borrow-limit") {
    TRY_ASSIGN(wishes.request.borrow_limit, parse_size(value));
  } else if (setting == "disk-limit") {
    TRY_ASSIGN(wishes.request.disk_limit, parse_size(value));
  } else if (setting == "protection") {
    TRY(Protection::parse(value));
    wishes.request.protection = value;
  } else if (setting == "pager-cpus" || setting == "trust-io-uring") {
    return failure("{}", kPagerWasRemoved);
  } else {
    return failure("expected enable, memory, total, borrow-limit, disk-limit or protection");
  }
  return {};
}

}  // namespace

Result<Wishes> read_wishes(const Annotations& annotations) {
  Wishes wishes;
  if (cri_annotation(annotations, "container-type") == "sandbox") {
    return Wishes{.enabled = false};
  }
  const PodContainer names = read_pod_container(annotations);
  // The map is sorted, so a plain key comes before the same key with a container's name.
  for (const auto& [key, value] : annotations) {
    const size_t slash = names.empty() ? key.npos : key.find('/');
    if (!key.starts_with(kPrefix) ||
        (slash != key.npos && key.substr(slash + 1) != names.container)) {
      continue;
    }
    const std::string setting = key.substr(0, slash).substr(kPrefix.size());
    if (const Status taken = take(setting, value, wishes); !taken) {
      return taken.error().within(fmt::format("the annotation {}", key));
    }
    if (setting == "enable") {
      wishes.enabled_by_pod = !names.empty() && slash == key.npos;
    }
  }
  if (wishes.request.resident != 0 && wishes.request.total != 0) {
    return failure(
        "give only one of the annotations spillway.memory and spillway.total; the container's "
        "limit is the other size");
  }
  return wishes;
}

bool is_of_a_pod(const Annotations& annotations) {
  return !cri_annotation(annotations, "container-type").empty();
}

PodContainer read_pod_container(const Annotations& annotations) {
  if (cri_annotation(annotations, "container-type") != "container") {
    return {};
  }
  return {.pod_namespace = cri_annotation(annotations, "sandbox-namespace"),
          .pod = cri_annotation(annotations, "sandbox-name"),
          .container = cri_annotation(annotations, "container-name")};
}

}  // namespace spillway::oci
