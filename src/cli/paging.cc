#include "cli/paging.h"

#include "base/removed_pager.h"

namespace spillway {

void add_paging_options(Command& command, BorrowerOptions& borrower,
                        std::string_view default_name) {
  const auto take_name = [&borrower](std::string_view text) -> Status {
    borrower.name = text;
    return {};
  };
  command.option("--name", "TEXT", take_name,
                 fmt::format("For the log and the status (default: {})", default_name));
  command.size("--borrow-limit", borrower.borrow_limit,
               "The most that it needs of donors, copies included; with the next, bounds its swap");
  command.size("--disk-limit", borrower.disk_limit, "The most that it needs of local disk");
  command.protection(borrower.protection);
  command.agent_socket(borrower.agent_socket);
  command.refuse({"--pager-cpus", "--trust-io-uring", "--partial-cores"}, kPagerWasRemoved);
}

}  // namespace spillway
