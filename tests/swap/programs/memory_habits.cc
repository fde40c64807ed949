// memory_habits HABIT MIB: uses memory in a way that the kernel's counters make easy to misjudge.
//
//   zeros       clears that much
//   leaderless  writes that much from a second thread, after the first has ended
//   reserves    reserves that much of a memfd, by one small fallocate() after another
//
// These keep a table of that size, and never need more than twice as much:
//
//   names       asks for many files that do not exist
//   lazily      fills one batch after another, and gives each back by MADV_FREE
//   unmap       the same, by munmap()

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {
namespace {

void ask_for_names(size_t count) {
  for (size_t name = 0; name < count; ++name) {
    EXPECT(access(fmt::format("{:0200}", name).c_str(), F_OK) < 0, "file {} exists", name);
  }
}

void work_in_batches(size_t pages, bool lazily) {
  for (int round = 0; round < 6; ++round) {
    Pages batch = Pages::map(pages);
    batch.write_all();
    SYS(lazily ? madvise(batch.at(0), batch.bytes(), MADV_FREE)
               : munmap(batch.at(0), batch.bytes()));
    usleep(10'000);
  }
}

}  // namespace
}  // namespace programs

int main(int count, char** words) {
  using namespace programs;
  EXPECT(count == 3, "usage: memory_habits HABIT MIB");
  const std::string_view habit = words[1];
  const size_t pages = std::stoul(words[2]) * kPagesPerMiB;
  if (habit == "leaderless") {
    std::thread([pages] { Pages::map(pages).write_all(); }).detach();
    syscall(SYS_exit, 0);
  }
  if (habit == "reserves") {
    constexpr size_t kPart = 64 * kPage;
    const int file = SYS(memfd_create("store", 0));
    for (size_t offset = 0; offset < pages * kPage; offset += kPart) {
      SYS(fallocate(file, 0, offset, kPart));
    }
    return 0;
  }
  Pages table = Pages::map(pages);
  if (habit == "zeros") {
    SYS(madvise(table.at(0), table.bytes(), MADV_NOHUGEPAGE));
    std::memset(table.at(0), 0, table.bytes());
    return 0;
  }
  table.write_all();
  if (habit == "names") {
    ask_for_names(pages * 20);  // Ten of them take a page.
  } else {
    EXPECT(habit == "lazily" || habit == "unmap", "there is no habit {}", habit);
    work_in_batches(pages, habit == "lazily");
  }
  table.check_all();
}
