#pragma once

#include <string>

#include "container/supervision/job.h"
#include "pager/pager.h"

namespace spillway::pager {

// What `spillway run --report` writes: one JSON object, described in docs/pager.md.
std::string format_report(Pager& pager, uint64_t limit, const Job::Outcome& outcome, Duration wall);

// One line for a person, with its newline. Empty if nothing was paged out.
std::string format_summary(const Pager& pager, Duration wall);

}  // namespace spillway::pager
