#include "os/shared_thread.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <array>

namespace spillway {
namespace shared_thread_test {

// A loop that a thread of its own offers to the shared one.
class Member {
 public:
  explicit Member(SharedThread& shared)
      : watch_(*loop_->watch(event_.get(), EPOLLIN, [this](uint32_t) { on_event(); })),
        timer_(loop_->new_timer([this] { answer_->set_value(std::this_thread::get_id()); })),
        thread_([this, &shared] { shared.run(*loop_, [this] { return !is_ending_; }); }) {}
  ~Member() {
    is_ending_ = true;
    loop_->wake();
    thread_.join();
  }

  std::thread::id own_thread() const { return thread_.get_id(); }

  // Goes through a posted task, a descriptor and a timer, and says which thread ran the last.
  std::thread::id ask(Duration work = 0s) {
    auto answer = std::make_shared<std::promise<std::thread::id>>();
    loop_->post([this, answer, work] {
      answer_ = answer;
      std::this_thread::sleep_for(work);
      ::eventfd_write(event_.get(), 1);
    });
    return answer->get_future().get();
  }

  std::thread::id ask_until_shared() {
    std::thread::id turner = ask();
    for (; turner == own_thread(); turner = ask()) {
      std::this_thread::sleep_for(5ms);
    }
    return turner;
  }

 private:
  void on_event() {
    eventfd_t ignored = 0;
    ::eventfd_read(event_.get(), &ignored);
    timer_->set(loop_->now() + 100us);
  }

  std::unique_ptr<EventLoop> loop_ = *EventLoop::create();
  Fd event_{::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::unique_ptr<EventLoop::Watch> watch_;
  std::unique_ptr<Timer> timer_;
  std::shared_ptr<std::promise<std::thread::id>> answer_;
  std::atomic<bool> is_ending_ = false;
  std::thread thread_;
};

std::unique_ptr<SharedThread> start_shared_thread() {
  return *SharedThread::start("shared", [] {});
}

TEST(SharedThread, TurnsAllLoopsThatHaveLittleToDo) {
  const auto shared = start_shared_thread();
  Member first(*shared);
  Member second(*shared);
  EXPECT_EQ(first.ask_until_shared(), second.ask_until_shared());
}

TEST(SharedThread, SendsALoopBackAfterALongTurn) {
  const auto shared = start_shared_thread();
  Member member(*shared);
  member.ask_until_shared();
  // A pause of this machine may make the loop look idle, and so let it return at once.
  bool has_gone_back = false;
  for (int tries = 0; tries < 100 && !has_gone_back; ++tries) {
    has_gone_back = member.ask(1ms) == member.own_thread();
  }
  EXPECT_TRUE(has_gone_back);
}

TEST(SharedThread, LosesNothingWhileLoopsComeAndGo) {
  const auto shared = start_shared_thread();
  std::array<std::future<void>, 4> askers;
  for (std::future<void>& asker : askers) {
    asker = std::async(std::launch::async, [&shared] {
      Member member(*shared);
      for (int round = 0; round < 20; ++round) {
        EXPECT_NE(member.ask_until_shared(), member.own_thread());
        member.ask(300us);
      }
    });
  }
}

}  // namespace shared_thread_test
}  // namespace spillway
