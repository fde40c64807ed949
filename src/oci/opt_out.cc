#include "oci/opt_out.h"

#include <sys/xattr.h>

namespace spillway::oci {
namespace {

constexpr const char* kOptOutAttribute = "trusted.spillway.opted-out";

}  // namespace

Status mark_opted_out(const Path& cgroup) {
  if (::setxattr(cgroup.c_str(), kOptOutAttribute, "1", 1, 0) < 0) {
    return errno_failure("set the attribute {} of {}", kOptOutAttribute, cgroup.string());
  }
  return {};
}

void unmark_opted_out(const Path& cgroup) {
  ::removexattr(cgroup.c_str(), kOptOutAttribute);
}

bool has_opted_out(const Path& cgroup) {
  return ::getxattr(cgroup.c_str(), kOptOutAttribute, nullptr, 0) >= 0;
}

}  // namespace spillway::oci
