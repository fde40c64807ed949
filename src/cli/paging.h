#pragma once

#include "cli/command.h"
#include "engine/engine.h"

namespace spillway {

// The options that `run` and `attach` have in common. `default_name` is for the help.
void add_paging_options(Command& command, engine::PagingOptions& options,
                        std::string_view default_name);

}  // namespace spillway
