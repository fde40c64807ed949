// host_habits HABIT NUMBER
//
//   links     fills that many MiB, and then links one file under ever more names
//   lookups   reads at random from that many MiB of its standard input, which it maps
//   deadline  ends the guest with status 3 after that many seconds, even if it has no memory

#include <fcntl.h>
#include <unistd.h>

#include <random>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {
namespace {

void leak_links(size_t mib) {
  Pages table = Pages::map(mib * kPagesPerMiB);
  table.write_all();
  SYS(creat("file", 0600));
  for (size_t name = 0; true; ++name) {
    SYS(link("file", fmt::format("{:0250}", name).c_str()));
  }
}

void look_up(size_t bytes) {
  const void* file = mmap(nullptr, bytes, PROT_READ, MAP_SHARED, STDIN_FILENO, 0);
  EXPECT(file != MAP_FAILED, "cannot map the input");
  for (std::minstd_rand random; true; usleep(2000)) {
    for (int i = 0; i < 20; ++i) {
      (void)static_cast<const volatile char*>(file)[random() % bytes];
    }
  }
}

void end_guest_after(unsigned seconds) {
  constexpr std::string_view kLastLine = "script ended with status 3\n";
  const int trigger = open("/proc/sysrq-trigger", O_WRONLY);
  SYS(mlockall(MCL_CURRENT));
  sleep(seconds);
  SYS(write(STDOUT_FILENO, kLastLine.data(), kLastLine.size()));
  sleep(1);
  SYS(write(trigger, "b", 1));
}

}  // namespace
}  // namespace programs

int main(int count, char** words) {
  using namespace programs;
  EXPECT(count == 3, "usage: host_habits HABIT NUMBER");
  const std::string_view habit = words[1];
  const size_t number = std::stoul(words[2]);
  if (habit == "links") {
    leak_links(number);
  } else if (habit == "lookups") {
    look_up(number << 20);
  }
  EXPECT(habit == "deadline" && access("/script", F_OK) == 0, "no such habit outside a guest");
  end_guest_after(number);
}
