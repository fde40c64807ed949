#include "swap/descriptor_keeper.h"

#include <fmt/ranges.h>
#include <sys/syscall.h>

#include <iterator>
#include <numeric>
#include <sstream>

#include "os/pid_file.h"
#include "os/pidfd.h"
#include "os/spawn.h"
#include "swap/folder.h"

namespace spillway::swap {
namespace {

Result<std::vector<Fd>> copy_connections(pid_t holder, const std::vector<int>& numbers) {
  TRY_ASSIGN(const Fd process, open_pidfd(holder));
  std::vector<Fd> copies;
  for (const int number : numbers) {
    std::error_code gone;
    const Path link = fmt::format("/proc/{}/fd/{}", holder, number);
    if (std::filesystem::read_symlink(link, gone).filename() != "fuse") {
      return failure("{} is no FUSE connection", link.string());
    }
    if (!copies.emplace_back(
            static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)))) {
      return errno_failure("copy {}", link.string());
    }
  }
  return copies;
}

}  // namespace

void DescriptorKeeper::keep(uint32_t areas) {
  if (!kept_.empty() && folder::has(folder::kKept)) {
    return;
  }
  let_go();
  std::vector<int> numbers(areas);
  std::iota(numbers.begin(), numbers.end(), kFirstPassedDescriptor + 1);  // As in Inheritance.
  auto copies = copy_connections(pid_file_owner(folder::kServerPid).value_or(0), numbers);
  if (copies) {
    kept_ = *std::move(copies);
    std::ranges::transform(kept_, numbers.begin(), &Fd::get);
    (void)replace_file(folder::kKept, fmt::format("{} {} {}\n", ::getpid(),
                                                  serial_number_of(::getpid()).value_or(0),
                                                  fmt::join(numbers, " ")));
  }
}

Result<std::vector<Fd>> copy_kept_descriptors() {
  TRY_ASSIGN(const std::string line, read_file(folder::kKept));
  std::istringstream words(line);
  pid_t keeper = 0;
  uint64_t serial_number = 0;
  words >> keeper >> serial_number;
  TRY_ASSIGN(const uint64_t actual, serial_number_of(keeper));
  if (actual != serial_number) {
    return failure("the agent has died");
  }
  return copy_connections(keeper,
                          {std::istream_iterator<int>(words), std::istream_iterator<int>()});
}

}  // namespace spillway::swap
