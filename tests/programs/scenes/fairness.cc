// No thread waits for ever while others get room.

#include <unistd.h>

#include <atomic>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(first_touches_get_room_among_endless_page_ins) {
  constexpr size_t kWorkers = 64;
  constexpr size_t kTouches = 20;
  constexpr size_t kApart = 4 * kPagesPerMiB;
  Pages table = Pages::map(3 * limit_pages());
  Pages fresh = Pages::map(kTouches * kApart);
  table.write_all();
  table.write_all();
  std::atomic<bool> done = false;
  std::vector<std::jthread> workers;
  workers.reserve(kWorkers);
  std::atomic<bool> begun = false;
  for (size_t worker = 0; worker < kWorkers; ++worker) {
    workers.emplace_back([&, worker] {
      begun.wait(false);
      for (std::minstd_rand random(worker + 1); !done;) {
        table.write(random() % (table.count() / kWorkers) * kWorkers + worker);
      }
    });
  }
  begun = true;
  begun.notify_all();
  sleep(1);
  for (size_t touch = 0; touch < kTouches; ++touch) {
    fresh.write(touch * kApart);
    usleep(10'000);
  }
  done = true;
  workers.clear();
  table.check_all();
}

}  // namespace
}  // namespace programs
