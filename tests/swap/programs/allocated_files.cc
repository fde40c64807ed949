// allocated_files HABIT FOLDER MIB: allocates a file of that size in a tmpfs with one call, many
// times over, and goes on by its habit. It says "DISTURBED" and stops once it sees that something
// else has used the file.

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <thread>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {
namespace {

constexpr int kRounds = 20;

void undisturbed(bool holds, std::string_view otherwise) {
  EXPECT(holds, "DISTURBED: {}", otherwise);
}

int make_file(size_t bytes) {
  const int file = SYS(open(".", O_TMPFILE | O_RDWR, 0600));
  SYS(ftruncate(file, bytes));
  return file;
}

// Gives each missing page its tag, as a program does that restores its memory on demand.
void serve_faults(int faults, Pages* pages) {
  const Pages source = Pages::map(1);
  for (uffd_msg message{}; SYS(read(faults, &message, sizeof message)) > 0;) {
    const size_t index =
        (message.arg.pagefault.address - reinterpret_cast<uintptr_t>(pages->at(0))) / kPage;
    write_page(source.at(0), pages->tag(index));
    uffdio_copy copy{.dst = reinterpret_cast<uintptr_t>(pages->at(index)),
                     .src = reinterpret_cast<uintptr_t>(source.at(0)),
                     .len = kPage};
    SYS(ioctl(faults, UFFDIO_COPY, &copy));
  }
}

// Reads only what has come back into the hole, since emulated faults are slow.
void punch(size_t bytes) {
  const int file = make_file(bytes);
  SYS(fallocate(file, 0, 0, bytes));
  SYS(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, bytes));
  usleep(100'000);
  const off_t refilled = lseek(file, 0, SEEK_DATA);
  if (refilled >= 0) {
    Pages pages = Pages::map(bytes / kPage, MAP_SHARED, file);
    const size_t index = refilled / kPage;
    pages.now_holds(index, fresh_tag());
    const int faults = static_cast<int>(SYS(syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)));
    uffdio_api api{.api = UFFD_API};
    uffdio_register range{.range = {reinterpret_cast<uintptr_t>(pages.at(0)), bytes},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
    SYS(ioctl(faults, UFFDIO_API, &api));
    SYS(ioctl(faults, UFFDIO_REGISTER, &range));
    std::thread(serve_faults, faults, &pages).detach();
    undisturbed(false, mismatch(pages.at(index), pages.tag(index)).value_or("the hole has data"));
  }
  close(file);
}

// The tmpfs has room for one such file.
void replace(size_t bytes) {
  const int file = make_file(bytes);
  const int error = posix_fallocate(file, 0, static_cast<off_t>(bytes));
  undisturbed(error != ENOSPC, "the file before this one still takes room");
  EXPECT(error == 0, "fallocate: {}", std::strerror(error));
  close(file);
}

void lease(size_t bytes) {
  sigset_t notice;
  sigemptyset(&notice);
  sigaddset(&notice, SIGIO);
  SYS(sigprocmask(SIG_BLOCK, &notice, nullptr));
  const int file = make_file(bytes);
  SYS(fcntl(file, F_SETLEASE, F_WRLCK));
  SYS(fallocate(file, 0, 0, bytes));
  SYS(sigpending(&notice));
  undisturbed(sigismember(&notice, SIGIO) == 0, "the lease was broken");
  close(file);
}

// The tmpfs has too little room left.
void overfill(size_t bytes) {
  const int file = make_file(bytes);
  EXPECT(posix_fallocate(file, 0, static_cast<off_t>(bytes)) == ENOSPC, "it did not run out");
  struct stat status {};
  SYS(fstat(file, &status));
  undisturbed(status.st_blocks == 0, fmt::format("the call left {} blocks", status.st_blocks));
  close(file);
}

}  // namespace
}  // namespace programs

int main(int count, char** words) {
  using namespace programs;
  const std::map<std::string_view, void (*)(size_t)> habits{
      {"punch", punch}, {"replace", replace}, {"lease", lease}, {"overfill", overfill}};
  EXPECT(count == 4 && habits.contains(words[1]), "usage: allocated_files HABIT FOLDER MIB");
  SYS(chdir(words[2]));
  for (int round = 0; round < kRounds; ++round) {
    habits.at(words[1])(std::stoul(words[3]) * kPagesPerMiB * kPage);
  }
}
