// Threads that go straight from a discard into a call that waits for pages.

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

using namespace std::chrono_literals;

void discard_and_populate(const std::stop_token& stop) {
  Pages pages = Pages::map(4);
  while (!stop.stop_requested()) {
    pages.write_all();
    SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTNEED));
    SYS(mmap(pages.at(2), 2 * kPage, PROT_READ | PROT_WRITE, kPrivate | MAP_FIXED | MAP_POPULATE,
             -1, 0));
    pages.now_zeros();
    pages.check_all();
    std::this_thread::sleep_for(1ms);
  }
}

void keep_faulting(const std::stop_token& stop) {
  Pages pages = Pages::map(4096);
  while (!stop.stop_requested()) {
    pages.write_all();
    SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTNEED));
  }
}

HAZARD(threads_populate_what_they_have_discarded) {
  const Pages cold = spilled();
  {
    const std::array threads = {std::jthread(discard_and_populate),
                                std::jthread(discard_and_populate), std::jthread(keep_faulting),
                                std::jthread(keep_faulting)};
    std::this_thread::sleep_for(15s);
  }
  cold.check_all();
}

}  // namespace
}  // namespace programs
