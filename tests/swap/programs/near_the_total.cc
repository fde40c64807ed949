// near_the_total HABIT MIB: fills that much memory, and then only reads.
//
//   snapshot  a forked child reads it all, and then the parent does
//   index     it leaves that memory alone, and reads its standard input, a file that it maps, for 4
//   s.
//             After 2 s it creates the file `settled`

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {
namespace {

void take_snapshot(const Pages& heap) {
  sleep(2);
  if (SYS(fork()) == 0) {
    heap.check_all();
    _exit(0);
  }
  int status = 0;
  SYS(wait(&status));
  EXPECT(status == 0, "the child ended with {}", status);
  heap.check_all();
}

void read_for_two_seconds(const Pages& file) {
  using std::chrono::steady_clock;
  for (const auto end = steady_clock::now() + std::chrono::seconds(2); steady_clock::now() < end;) {
    for (size_t page = 0; page < file.count(); ++page) {
      EXPECT(*static_cast<volatile char*>(file.at(page)) == 'x', "page {} is wrong", page);
    }
    usleep(10'000);
  }
}

void read_index() {
  struct stat facts {};
  SYS(fstat(STDIN_FILENO, &facts));
  const auto size = static_cast<size_t>(facts.st_size);
  const Pages file(mmap(nullptr, size, PROT_READ, MAP_SHARED, STDIN_FILENO, 0), size / kPage);
  read_for_two_seconds(file);
  SYS(creat("settled", S_IRUSR));
  read_for_two_seconds(file);
}

}  // namespace
}  // namespace programs

int main(int count, char** words) {
  using namespace programs;
  EXPECT(count == 3, "usage: near_the_total HABIT MIB");
  Pages heap = Pages::map(std::stoul(words[2]) * kPagesPerMiB);
  constexpr size_t kPagesBetweenRests = 32;  // No burst uses the allowance up.
  for (size_t page = 0; page < heap.count(); ++page) {
    heap.write(page);
    if (page > heap.count() * 3 / 4 && page % kPagesBetweenRests == 0) {
      usleep(20'000);
    }
  }
  std::string_view(words[1]) == "snapshot" ? take_snapshot(heap) : read_index();
}
