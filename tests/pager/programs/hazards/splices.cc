// A pipe refers to the very pages that vmsplice() gives it, so its reader sees later writes.

#include <fcntl.h>
#include <sys/uio.h>

#include <chrono>
#include <random>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kSplicedPages = 16;  // As many as a pipe holds.

// One page of each sixteenth, which `meanwhile` may have evicted by the time that it is written.
void expect_pipe_sees_writes(Pages& pages, size_t offset, const std::function<void()>& meanwhile) {
  const size_t stride = pages.count() / kSplicedPages;
  const Pipe pipe;
  for (size_t i = 0; i < kSplicedPages; ++i) {
    const iovec tag{pages.at(i * stride + offset % stride), sizeof(Tag)};
    SYS(vmsplice(pipe.writing_end(), &tag, 1, 0));
  }
  meanwhile();
  for (size_t i = 0; i < kSplicedPages; ++i) {
    const size_t page = i * stride + offset % stride;
    pages.write(page);
    Tag seen = kZeros;
    pipe.receive(&seen, sizeof seen);
    EXPECT(seen == pages.tag(page), "the pipe has missed a write to page {}", page);
  }
}

void splice_after_reading(Pages pages) {
  pages.check_all();
  // Until those to be spliced are in, and no page is leaving.
  for (size_t out = SIZE_MAX; pages.pages_out() != out;) {
    out = pages.pages_out();
    for (size_t i = 0; i < kSplicedPages; ++i) {
      pages.check(i * (pages.count() / kSplicedPages));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  expect_pipe_sees_writes(pages, 0, [&] {
    pages.check_all();
    press_on_memory();
  });
  pages.check_all();
}

HAZARD(a_pipe_sees_writes_after_vmsplice) {
  splice_after_reading(spilled());
}

// They have only been read since they came back, so write protection vouches for them.
HAZARD(cold_shared_pages_stay_in_a_pipe_that_took_them_unwritten) {
  splice_after_reading(spilled_shared());
}

// Some calls come when the pager has just found that nothing refers to their page.
HAZARD(cold_shared_pages_stay_in_a_pipe_that_takes_them_as_they_leave) {
  using namespace std::chrono_literals;
  constexpr int kRounds = 200;
  Pages pages = spilled_shared();
  const std::jthread reader([&](const std::stop_token& stop) {
    for (size_t page = 0; !stop.stop_requested(); page = (page + 1) % pages.count()) {
      (void)*static_cast<volatile char*>(pages.at(page));
    }
  });
  std::minstd_rand random(fresh_tag());
  for (int round = 0; round < kRounds; ++round) {
    expect_pipe_sees_writes(pages, random(), [] { std::this_thread::sleep_for(3ms); });
  }
}

}  // namespace
}  // namespace programs
