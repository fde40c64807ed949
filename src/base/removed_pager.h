#pragma once

#include <string_view>

namespace spillway {

// Why a setting, an option or an annotation of an earlier release is refused.
constexpr std::string_view kPagerWasRemoved =
    "the userfaultfd pager has been removed, and the kernel's swap does all paging. Leave this "
    "out; CHANGELOG.md has the steps to upgrade";

}  // namespace spillway
