// Programs that touch more memory than they use.

#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr useconds_t kTimeToBeCounted = 500'000;

void in_four_workers(const std::function<void(Pages&)>& work) {
  Pages pages = spilled();
  std::vector<pid_t> workers(4);
  for (pid_t& worker : workers) {
    worker = in_child([&] {
      for (int round = 0; round < 3; ++round) {
        work(pages);
      }
      usleep(kTimeToBeCounted);
    });
  }
  for (const pid_t worker : workers) {
    join_child(worker);
  }
  pages.check_all();
}

HAZARD(workers_read_what_their_parent_wrote) {
  in_four_workers([](Pages& pages) { pages.check_all(); });
}

HAZARD(workers_rewrite_what_their_parent_wrote) {
  in_four_workers([](Pages& pages) { pages.write_all(); });
}

HAZARD(untouched_memory_is_read) {
  const Pages pages = spilled();
  const Pages table = Pages::map(3 * limit_pages());
  for (int round = 0; round < 3; ++round) {
    table.check_all();
  }
  usleep(kTimeToBeCounted);
  pages.check_all();
}

HAZARD(every_fourth_page_is_written) {
  Pages pages = Pages::map(limit_pages() * 5 / 4);
  pages.write_all();
  Pages table = Pages::map(limit_pages() * 15 / 8);
  SYS(madvise(table.at(0), table.bytes(), MADV_NOHUGEPAGE));
  for (int round = 0; round < 3; ++round) {
    for (size_t i = 0; i < table.count(); i += 4) {
      table.write(i);
    }
  }
  usleep(kTimeToBeCounted);
  pages.check_all();
}

}  // namespace
}  // namespace programs
