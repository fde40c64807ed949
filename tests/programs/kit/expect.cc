#include "kit/expect.h"

#include <unistd.h>

#include <cstdio>

template void fmt::detail::vformat_to(fmt::detail::buffer<char>&, fmt::string_view,
                                      fmt::format_args, fmt::detail::locale_ref);

namespace programs {

void fail(std::string_view message, std::source_location where) {
  const std::string line = fmt::format("FAILED in process {} at {}:{}: {}", getpid(),
                                       basename(where.file_name()), where.line(), message);
  dprintf(STDERR_FILENO, "%s\n", line.c_str());
  _exit(kFailedStatus);
}

}  // namespace programs
