#pragma once

#include "borrower/borrower.h"
#include "cli/command.h"

namespace spillway {

// The options that `run` and `attach` have in common. `default_name` is for the help.
void add_paging_options(Command& command, BorrowerOptions& borrower, std::string_view default_name);

}  // namespace spillway
