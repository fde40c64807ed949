#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "pager/pager.h"

namespace spillway::pager {

// The pager's part of what `spillway run --report` writes: see docs/pager.md.
nlohmann::ordered_json report_figures(Pager& pager);

// One line for a person, with its newline. Empty if nothing was paged out.
std::string format_summary(const Pager& pager, Duration wall);

}  // namespace spillway::pager
