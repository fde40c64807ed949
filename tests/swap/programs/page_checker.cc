// page_checker churn|hold KIND MIB FOLDER: fills memory, creates FOLDER/filled, and checks every
// byte once FOLDER/stop exists. KIND is anonymous, tmpfs, memfd or fork.
//
// `hold` touches nothing meanwhile. `churn` checks and rewrites runs of pages at random, and
// appends a byte to FOLDER/progress (a forked child, to child-progress) for every few runs. It
// prints each wait for a page that is long, or the longest so far, and the uptime at which it
// began.

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <random>
#include <thread>
#include <utility>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {
namespace {

using namespace std::literals;

constexpr size_t kLongestRun = 32;
constexpr auto kNotableWait = 500ms;
constexpr size_t kRunsBetweenReports = 8;

bool must_stop() {
  return access("stop", F_OK) == 0;
}

Pages map_pages(std::string_view kind, size_t count) {
  if (kind == "anonymous" || kind == "fork") {
    return Pages::map(count);
  }
  EXPECT(kind == "tmpfs" || kind == "memfd", "no memory is of the kind {}", kind);
  const int file = kind == "memfd" ? SYS(memfd_create("pages", 0))
                                   : SYS(open("/dev/shm", O_TMPFILE | O_RDWR, 0600));
  SYS(ftruncate(file, count * kPage));
  return Pages::map(count, MAP_SHARED, file);
}

void churn(Pages& pages, const char* progress_file) {
  const int progress = SYS(open(progress_file, O_WRONLY | O_CREAT | O_APPEND, 0600));
  std::minstd_rand random(getpid());
  auto longest = -1ns;
  auto last = std::chrono::steady_clock::now();
  for (size_t run = 1; !must_stop(); ++run) {
    const size_t first = random() % pages.count();
    const size_t end = std::min(pages.count(), first + 1 + random() % kLongestRun);
    for (size_t page = first; page < end; ++page) {
      pages.check(page);
      if (run % 2 == 0) {
        pages.write(page);
      }
      const auto before = std::exchange(last, std::chrono::steady_clock::now());
      if (last - before > std::min<std::chrono::nanoseconds>(longest, kNotableWait)) {
        fmt::print("{} ms from {:.2f}\n", (last - before) / 1ms, before.time_since_epoch() / 1.0s);
        longest = std::max(longest, last - before);
      }
    }
    if (run % kRunsBetweenReports == 0) {
      SYS(write(progress, ".", 1));
    }
  }
}

}  // namespace
}  // namespace programs

int main(int count, char** words) {
  using namespace programs;
  EXPECT(count == 5, "usage: page_checker churn|hold KIND MIB FOLDER");
  SYS(chdir(words[4]));
  Pages pages = map_pages(words[2], std::stoul(words[3]) * kPagesPerMiB);
  pages.write_all();
  const bool forks = words[2] == "fork"sv;
  const pid_t child = forks ? SYS(fork()) : 0;
  SYS(creat("filled", 0600));
  if (words[1] == "churn"sv) {
    churn(pages, forks && child == 0 ? "child-progress" : "progress");
  }
  while (!must_stop()) {
    std::this_thread::sleep_for(50ms);
  }
  pages.check_all();
  int status = 0;
  EXPECT(child == 0 || (waitpid(child, &status, 0) == child && status == 0),
         "the child ended with status {:#x}", status);
}
