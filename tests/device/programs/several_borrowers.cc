// several_borrowers AGENT FOLDER...: has a volume in each state folder, each on its own thread and
// loop. It fills those that are new and checks the others, and prints how many it has checked. At
// the first line of input it destroys them without closing, says so, and lives on until the next.

#include <iostream>
#include <latch>
#include <thread>

#include "borrower/borrower.h"
#include "os/log.h"

namespace spillway {
namespace {

struct Answer final : Completion {
  void complete(PageMask lost_pages) override { lost = lost_pages; }

  std::optional<PageMask> lost;
};

// Returns whether the volume had the page already.
bool fill_or_check(EventLoop& loop, PageStore& store, std::byte filler) {
  const std::array page{PageNumber{7}};
  const bool is_revived = store.holds(page.front());
  const std::vector expected(kPageSize, filler);
  std::vector<std::byte> found(kPageSize);
  Answer answer;
  CHECK(is_revived ? store.page_in(page, found.data(), Urgency::kDemand, answer)
                   : store.page_out(page, expected.data(), answer));
  while (!answer.lost) {
    loop.turn(1s);
  }
  CHECK(answer.lost == 0 && (!is_revived || found == expected));
  return is_revived;
}

void run(const Path& agent, std::span<char*> folders) {
  std::latch ready(std::ssize(folders));
  std::atomic<int> checked = 0;
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < folders.size(); ++i) {
    threads.emplace_back([&, i](const std::stop_token& stop) {
      const auto loop = *EventLoop::create();
      const auto borrower = *Borrower::start(
          *loop, {.agent_socket = agent, .name = std::to_string(i), .state_folder = folders[i]});
      checked += fill_or_check(*loop, borrower->store(), static_cast<std::byte>(i + 1)) ? 1 : 0;
      ready.count_down();
      while (!stop.stop_requested()) {
        loop->turn(10ms);
      }
    });
  }
  ready.wait();
  std::cout << checked << std::endl;
  std::cin.get();
  threads.clear();
  std::cout << "destroyed" << std::endl;
  std::cin.get();
}

}  // namespace
}  // namespace spillway

int main(int argc, char** argv) {
  CHECK(argc > 2);
  spillway::start_logging();
  spillway::run(argv[1], {argv + 2, argv + argc});
}
