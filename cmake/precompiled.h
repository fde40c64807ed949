#pragma once

// Compiled once and included everywhere, only to make the build quicker. Each file still includes
// what it uses.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <variant>

// Otherwise every file that logs spends three seconds compiling its own copy of fmt's core.
extern template void fmt::detail::vformat_to(fmt::detail::buffer<char>&, fmt::string_view,
                                             fmt::format_args, fmt::detail::locale_ref);
