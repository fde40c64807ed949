#include "container/cgroups/cgroup_files.h"

#include <sys/xattr.h>

#include <algorithm>

#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "container/cgroups/hierarchy.h"

namespace spillway {

bool host_has_cgroup_v2() {
  return read_setting(root_of_cgroups("memory") / kSwappiness).empty();
}

std::string read_setting(const Path& file) {
  const std::string text = read_file(file).value_or("");
  const std::string line = text.substr(0, text.find('\n'));
  return line.substr(line.rfind(' ') + 1);
}

uint64_t read_limit(const Path& file) {
  return std::min(parse_number<uint64_t>(read_setting(file)).value_or(Cgroup::kUnlimited),
                  Cgroup::kUnlimited);
}

// The two versions have different words for no limit, but both take the largest number for it.
std::string format_limit(uint64_t bytes) {
  return std::to_string(bytes < Cgroup::kUnlimited ? bytes : INT64_MAX);
}

Status write_limit(const Path& file, uint64_t bytes) {
  return write_file(file, format_limit(bytes));
}

std::optional<std::string> read_attribute(const Path& cgroup, const char* name) {
  while (true) {
    const ssize_t size = ::getxattr(cgroup.c_str(), name, nullptr, 0);
    if (size < 0) {
      return std::nullopt;
    }
    std::string text(size, '\0');
    if (::getxattr(cgroup.c_str(), name, text.data(), text.size()) == size) {
      return text;
    }
  }
}

Status write_attribute(const Path& cgroup, const char* name, std::string_view text) {
  if (::setxattr(cgroup.c_str(), name, text.data(), text.size(), 0) < 0) {
    return errno_failure("set the attribute {} of {}", name, cgroup.string());
  }
  return {};
}

void remove_attribute(const Path& cgroup, const char* name) {
  ::removexattr(cgroup.c_str(), name);
}

}  // namespace spillway
