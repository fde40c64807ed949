#include "kit/expect.h"

#include <unistd.h>

#include <cstdio>

namespace programs {

void fail(std::string_view message, std::source_location where) {
  const std::string line = fmt::format("FAILED in process {} at {}:{}: {}", getpid(),
                                       basename(where.file_name()), where.line(), message);
  dprintf(STDERR_FILENO, "%s\n", line.c_str());
  _exit(kFailedStatus);
}

}  // namespace programs
