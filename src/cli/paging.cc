#include "cli/paging.h"

namespace spillway {

void add_paging_options(Command& command, engine::PagingOptions& options,
                        std::string_view default_name) {
  BorrowerOptions& borrower = options.borrower;
  command.pager_cpus(options.pager_cpus);
  const auto take_name = [&borrower](std::string_view text) -> Status {
    borrower.name = text;
    return {};
  };
  command.option("--name", "TEXT", take_name,
                 fmt::format("For the log and the status (default: {})", default_name));
  command.size("--borrow-limit", borrower.borrow_limit,
               "The most to lease from donors, copies included; the rest goes to local disk");
  command.size("--disk-limit", borrower.disk_limit,
               "The most local disk to use; with that full too, the container waits");
  command.protection(borrower.protection);
  command.agent_socket(borrower.agent_socket);
  command.flag(
      "--trust-io-uring", options.trust_io_uring,
      "Leave io_uring unrestricted, on your word that no MADV_GUARD_INSTALL goes through it");
  command.flag("--partial-cores", options.partial_cores,
               "Allow core dumps that cannot be completed, and have zeros for what is paged out");
}

}  // namespace spillway
