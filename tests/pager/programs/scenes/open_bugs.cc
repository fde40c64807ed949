// Each of these passes without a pager, and shows a known issue with one.

#include <fcntl.h>
#include <linux/futex.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <thread>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

void* page_that_is_out(const Pages& pages) {
  for (size_t page = 0; page < pages.count(); ++page) {
    if (pages.is_out(page)) {
      return pages.at(page);
    }
  }
  return pages.at(0);
}

HAZARD(futex_calls_write_to_a_cold_page) {
  void* const word = page_that_is_out(spilled());
  uint32_t own = 0;
  SYS(syscall(SYS_futex, &own, FUTEX_WAKE_OP_PRIVATE, 1, 1, word,
              FUTEX_OP(FUTEX_OP_ADD, 1, FUTEX_OP_CMP_EQ, 0)));
}

HAZARD(thread_of_glibc_names_another_exit_word) {
  const Pages pages = spilled();
  auto* const word = reinterpret_cast<volatile uint32_t*>(pages.at(pages.count() / 2));
  const Pipe done;
  pid_t id = 0;
  std::thread([&] {
    *word = 1;
    id = static_cast<pid_t>(syscall(SYS_set_tid_address, word));
    for (int round = 0; round < 6; ++round) {
      SYS(munmap(spilled().at(0), pages.bytes()));
    }
    done.post();
  }).detach();
  done.await();
  while (syscall(SYS_tgkill, getpid(), id, 0) == 0) {
    usleep(1000);
  }
  EXPECT(*word == 0, "the word was not cleared");
}

HAZARD(proc_mem_reads_a_cold_page) {
  const auto address = reinterpret_cast<off_t>(page_that_is_out(spilled()));
  char byte = 0;
  SYS(pread(SYS(open("/proc/self/mem", O_RDONLY)), &byte, 1, address));
}

}  // namespace
}  // namespace programs
