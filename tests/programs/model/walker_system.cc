// The steps that hand an arena's pages to another process, another thread or the kernel.

#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <unistd.h>

#include <utility>

#include "kit/expect.h"
#include "kit/system.h"
#include "model/walker.h"

namespace programs {
namespace {

constexpr size_t kStackPages = 16;
constexpr size_t kPipePages = 16;
constexpr size_t kSharedSpan = 256;
constexpr size_t kStepsOfChild = 20;
constexpr unsigned kGenerations = 2;

// Not freed, because the kernel's accesses do not cancel MADV_FREE in the way that stores do.
bool is_plain(const PageModel& page, const PageModel&) {
  return page.writable() && !page.freed;
}

// The children of other threads walk the C library's list of threads, which runs through stacks.
bool suits_a_stack(const PageModel& page, const PageModel& first) {
  return is_plain(page, first) && !page.dont_fork && !page.wipe_on_fork;
}

[[noreturn]] void exec_small_model(const char* seed) {
  execl("/proc/self/exe", "model", seed, /*MIB*/ "2", /*THREADS*/ "1", /*STEPS*/ "0", nullptr);
  fail("exec failed");
}

}  // namespace

void Walker::join_last_child() {
  if (last_child_ != 0) {
    join_child(std::exchange(last_child_, 0));
  }
}

// Parent and child both walk on, from the same pages.
void Walker::fork() {
  if (generation_ == kGenerations) {
    return;
  }
  join_last_child();
  const Span first_read = pick(kSharedSpan, is_plain);
  const uint64_t seed = random_();
  last_child_ = in_child([&] {
    ++generation_;
    random_.seed(seed);
    arena_.forked();
    arena_.check(first_read);
    walk(kStepsOfChild);
    join_last_child();
    if (below(2) == 0) {
      exec_small_model(std::to_string(seed).c_str());
    }
  });
}

void Walker::vfork_and_exec() {
  const Span span = pick(kSharedSpan, is_plain);
  const std::string seed = std::to_string(random_());
  const pid_t child = vfork();
  if (child == 0) {
    arena_.check(span);
    arena_.write(span);
    exec_small_model(seed.c_str());
  }
  join_child(SYS(child));
  arena_.check(span);
}

void Walker::run_thread() {
  const Span stack = pick(kSharedSpan, suits_a_stack);
  if (stack.count < kStackPages) {
    return;
  }
  Span span = elsewhere(stack, kStackPages);
  auto body = [&] { arena_.check(span); };
  const auto start = [](void* function) -> void* {
    (*static_cast<decltype(body)*>(function))();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, arena_.at(stack.first), stack.bytes());
  pthread_t thread;
  EXPECT(pthread_create(&thread, &attributes, start, &body) == 0, "could not start a thread");
  pthread_join(thread, nullptr);
  arena_.write(stack);
}

void Walker::take_signal() {
  const Span span = pick(kSharedSpan, is_plain);
  if (span.count < kStackPages) {
    return;
  }
  thread_local volatile bool handled;
  handled = false;
  struct sigaction action {};
  action.sa_handler = [](int) { handled = true; };
  action.sa_flags = SA_ONSTACK;
  SYS(sigaction(SIGUSR1, &action, nullptr));
  const stack_t stack{.ss_sp = arena_.at(span.first), .ss_size = span.bytes()};
  SYS(sigaltstack(&stack, nullptr));
  raise(SIGUSR1);
  EXPECT(handled, "a signal was lost");
  const stack_t none{.ss_flags = SS_DISABLE};
  SYS(sigaltstack(&none, nullptr));
  arena_.check({span.first, 1});
  arena_.write(span);
}

// The wait times out only if the kernel read the word that the model expects.
void Walker::wait_on_futex() {
  if (const Span span = pick(1, is_plain); span.count > 0) {
    const timespec no_time{};
    const auto expected = static_cast<uint32_t>(arena_.model(span.first).tag);
    const int error = futex_wait(arena_.at(span.first), expected, &no_time);
    EXPECT(error == ETIMEDOUT, "futex at {}: {}", fmt::ptr(arena_.at(span.first)),
           std::strerror(error));
  }
}

void Walker::copy_pages(size_t most, const std::function<void(Span from, Span to)>& copy) {
  Span from = pick(most, is_plain);
  Span to = pick(most, is_plain);
  from.count = to.count = std::min(from.count, to.count);
  if (from.count > 0 && !from.overlaps(to)) {
    copy(from, to);
    arena_.copied(from, to.first);
  }
}

void Walker::copy_by_pipe() {
  copy_pages(kPipePages, [&](Span from, Span to) {
    const Pipe pipe;
    pipe.send(arena_.at(from.first), from.bytes());
    pipe.receive(arena_.at(to.first), to.bytes());
  });
}

void Walker::copy_by_direct_io() {
  copy_pages(kSharedSpan, [&](Span from, Span to) {
    const int file = scratch_file(O_DIRECT);
    const size_t written = SYS(pwrite(file, arena_.at(from.first), from.bytes(), 0));
    const size_t got = SYS(pread(file, arena_.at(to.first), to.bytes(), 0));
    EXPECT(written == from.bytes() && got == written, "direct I/O of {} bytes wrote {} and read {}",
           from.bytes(), written, got);
    close(file);
  });
}

}  // namespace programs
