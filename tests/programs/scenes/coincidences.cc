// Things that one thread does while another pages.

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// As a conservative collector does.
HAZARD(own_mappings_are_read_during_evictions) {
  Pages pages = spilled();
  std::atomic<bool> done = false;
  std::thread reader([&] {
    constexpr uintptr_t kLargest = 16 << 20;
    while (!done) {
      std::ifstream maps("/proc/self/maps");
      for (std::string line; std::getline(maps, line);) {
        const uintptr_t start = std::stoul(line, nullptr, 16);
        const uintptr_t end = std::stoul(line.substr(line.find('-') + 1), nullptr, 16);
        const bool is_anonymous_data = line.ends_with(" rw-p 00000000 00:00 0 ");
        for (uintptr_t at = start; at < end && end - start <= kLargest; at += 8 * kPage) {
          char byte = 0;
          const iovec local{&byte, 1};
          const iovec remote{reinterpret_cast<void*>(at), 1};
          process_vm_readv(getpid(), &local, 1, &remote, 1, 0);
          if (is_anonymous_data) {  // Nothing of the program's takes such a mapping away.
            (void)*reinterpret_cast<volatile char*>(at);
          }
        }
      }
    }
  });
  std::minstd_rand random(fresh_tag());
  for (const time_t until = time(nullptr) + 4; time(nullptr) < until;) {
    pages.check(random() % pages.count());
  }
  done = true;
  reader.join();
  pages.check_all();
}

HAZARD(sparse_memfd_is_mapped_beside_new_memory) {
  constexpr size_t kPages = 256;
  constexpr size_t kPeriod = 16;
  constexpr size_t kHole = 12;
  const auto word_at = [](size_t page) -> uint64_t { return page % kPeriod < kHole ? 0 : page; };
  const int file = SYS(memfd_create("sparse", 0));
  SYS(ftruncate(file, kPages * kPage));
  for (size_t page = 0; page < kPages; ++page) {
    const uint64_t word = word_at(page);
    SYS(pwrite(file, &word, sizeof word, static_cast<off_t>(page * kPage)));
  }
  const Pages cold = spilled();
  std::atomic<bool> done = false;
  std::thread allocator([&] {
    for (size_t round = 0; !done; ++round) {
      Pages block = Pages::map((2 + round % 5) * kPagesPerMiB);
      block.write(0);
      usleep(300);
      SYS(munmap(block.at(0), block.bytes()));
    }
  });
  for (const time_t until = time(nullptr) + 4; time(nullptr) < until; usleep(50)) {
    for (size_t page = 0; page < kPages; page += kPeriod) {  // Reading fills the holes.
      SYS(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(page * kPage), kHole * kPage));
    }
    const Pages mapped = Pages::map(kPages, MAP_PRIVATE, file);
    usleep(50);
    for (size_t page = 0; page < kPages; ++page) {
      const uint64_t word = *reinterpret_cast<volatile uint64_t*>(mapped.at(page));
      EXPECT(word == word_at(page), "page {} of the file reads {}", page, word);
    }
    SYS(munmap(mapped.at(0), mapped.bytes()));
  }
  done = true;
  allocator.join();
  cold.check_all();
}

// It makes its memory read-only just as the first pages of that have left.
HAZARD(sharer_changes_protection_during_evictions) {
  constexpr size_t kPages = 2 * kPagesPerMiB;
  static char* const block = Pages::map(kPages).at(0);
  static std::atomic<bool> done = false;
  const auto work = [](void*) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    while (!done) {
      std::memset(block, 1, kPages * kPage);
      mprotect(block, kPages * kPage, kReadWrite | PROT_EXEC);
      for (std::array<unsigned char, kPages> in{}; !done &&
                                                   mincore(block, kPages * kPage, in.data()) == 0 &&
                                                   std::ranges::count(in, 0) == 0;) {
        usleep(20);
      }
      mprotect(block, kPages * kPage, PROT_READ);
      usleep(20'000);
      if (getrandom(block, 1, 0) > 0 || getrandom(block + (kPages - 1) * kPage, 1, 0) > 0) {
        return 1;
      }
      mprotect(block, kPages * kPage, kReadWrite);
    }
    return 0;
  };
  const Pages stack = Pages::map(kPagesPerMiB / 4);
  const Pages pages = spilled();
  const pid_t sharer = SYS(clone(work, stack.at(stack.count()), kShareMemory | SIGCHLD, nullptr));
  SYS(mprotect(pages.at(0), pages.bytes(), kReadWrite | PROT_EXEC));
  for (const time_t until = time(nullptr) + 5; time(nullptr) < until;) {
    pages.check_all();
  }
  done = true;
  join_child(sharer);
}

}  // namespace
}  // namespace programs
