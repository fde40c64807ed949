#include "nri/annotations.h"

#include "base/removed_pager.h"
#include "base/size.h"

namespace spillway::nri {
namespace {

constexpr std::string_view kPrefix = "spillway.";

Result<uint64_t> parse_positive_size(const std::string& value) {
  TRY_ASSIGN(const uint64_t size, parse_size(value));
  if (size == 0) {
    return failure("expected a size above zero");
  }
  return size;
}

Status take(std::string_view setting, const std::string& value, Wishes& wishes) {
  if (setting == "enable") {
    if (value != "true" && value != "false") {
      return failure("expected true or false");
    }
    wishes.enabled = value == "true";
  } else if (setting == "memory") {
    TRY_ASSIGN(wishes.resident, parse_positive_size(value));
  } else if (setting == "total") {
    TRY_ASSIGN(wishes.total, parse_positive_size(value));
  } else if (setting == "protection") {
    TRY_ASSIGN(wishes.protection, Protection::parse(value));
  } else if (setting == "borrow-limit" || setting == "disk-limit") {
    return failure("where pages go is the node's choice; cap the container with spillway.total");
  } else if (setting == "pager-cpus" || setting == "trust-io-uring") {
    return failure("{}", kPagerWasRemoved);
  } else {
    return failure("expected enable, memory, total or protection");
  }
  return {};
}

}  // namespace

Result<Wishes> read_wishes(const Annotations& annotations, std::string_view container) {
  Wishes wishes;
  bool has_any = false;
  bool has_enable = false;
  // The map is sorted, so a plain key comes before the same key with a container's name.
  for (const auto& [key, value] : annotations) {
    if (!key.starts_with(kPrefix)) {
      continue;
    }
    const size_t slash = key.find('/');
    const std::string setting = key.substr(0, slash).substr(kPrefix.size());
    has_any = true;
    has_enable |= setting == "enable";
    if (slash != key.npos && key.substr(slash + 1) != container) {
      continue;
    }
    if (const Status taken = take(setting, value, wishes); !taken) {
      return taken.error().within(fmt::format("the annotation {}", key));
    }
    wishes.enabled_by_name |= setting == "enable" && slash != key.npos;
  }
  if (wishes.resident != 0 && wishes.total != 0) {
    return failure(
        "give only one of the annotations spillway.memory and spillway.total; the container's "
        "limit is the other size");
  }
  wishes.lacks_enable = has_any && !has_enable;
  return wishes;
}

}  // namespace spillway::nri
