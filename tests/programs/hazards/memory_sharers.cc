// Processes that run in another's memory without being its threads.

#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(exit_word_of_a_sharer_is_cleared) {
  const Pages pages = spilled();
  auto* const word = reinterpret_cast<volatile uint32_t*>(pages.at(pages.count() / 2));
  *word = 1;
  std::vector<char> stack(64 << 10);
  const auto wait_for_ever = [](void*) { return static_cast<int>(syscall(SYS_pause)); };
  const pid_t sharer =
      SYS(clone(wait_for_ever, stack.data() + stack.size(),
                kShareMemory | CLONE_CHILD_CLEARTID | SIGCHLD, nullptr, nullptr, nullptr, word));
  for (int round = 0; round < 6; ++round) {
    SYS(munmap(spilled().at(0), pages.bytes()));
  }
  SYS(kill(sharer, SIGKILL));
  SYS(waitpid(sharer, nullptr, 0));
  EXPECT(*word == 0, "the word was not cleared");
}

}  // namespace
}  // namespace programs
