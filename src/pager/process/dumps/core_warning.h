#pragma once

#include <string_view>

// A core names every file that the process had mapped, and gdb prints the name of any that it
// cannot open. So a paged process maps an empty file whose name is a warning. The kernel copies
// that into each core, wherever it goes and whatever has become of the pager.
namespace spillway {

constexpr std::string_view kCoreWarning =
    "spillway: A CORE WITH THIS NAME IN IT IS INCOMPLETE. PAGED-OUT MEMORY READS AS ZEROS";
constexpr std::string_view kCoreAllClear =
    "spillway: this core is complete, since all the paged-out memory has been put into it";
static_assert(kCoreWarning.size() == kCoreAllClear.size());

}  // namespace spillway
