// fork, vfork, exec and exit.

#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

void rewrite_every(Pages& pages, size_t stride) {
  for (size_t i = 0; i < pages.count(); i += stride) {
    pages.check(i);
    pages.write(i);
  }
  pages.check_all();
}

HAZARD(fork_and_both_write) {
  Pages pages = spilled();
  const pid_t child = in_child([&] { rewrite_every(pages, 2); });
  rewrite_every(pages, 3);
  join_child(child);
  pages.check_all();
}

HAZARD(child_grows_at_once) {
  constexpr size_t kChildren = 4;
  const Pages pages = spilled();
  for (size_t round = 0; round < kChildren; ++round) {
    join_child(in_child([&] {
      spilled().check_all();
      pages.check_all();
    }));
  }
}

HAZARD(child_makes_one_large_read_at_once) {
  Pages pages = spilled();
  const int holes = scratch_file();
  SYS(ftruncate(holes, static_cast<off_t>(pages.bytes())));
  join_child(in_child([&] {
    const size_t got = SYS(pread(holes, pages.at(0), pages.bytes(), 0));
    EXPECT(got == pages.bytes(), "the read stopped after {} bytes", got);
    pages.now_zeros();
    pages.check_all();
  }));
  pages.check_all();
}

HAZARD(child_makes_one_large_read_beside_a_process_in_its_memory) {
  Pages pages = spilled();
  const Pages stack = Pages::map(kPagesPerMiB);
  const int holes = scratch_file();
  SYS(ftruncate(holes, static_cast<off_t>(pages.bytes())));
  join_child(in_child([&] {
    const auto touch = [](void* subject) {
      const Pages& all = *static_cast<Pages*>(subject);
      for (size_t page = 0; page < all.count(); ++page) {
        (void)*static_cast<volatile char*>(all.at(page));
      }
      return 0;
    };
    const pid_t sharer = SYS(clone(touch, stack.at(stack.count()), kShareMemory | SIGCHLD, &pages));
    const size_t got = SYS(pread(holes, pages.at(0), pages.bytes(), 0));
    EXPECT(got == pages.bytes(), "the read stopped after {} bytes", got);
    join_child(sharer);
  }));
}

HAZARD(child_makes_one_large_write_at_once) {
  const Pages pages = spilled();
  const int file = scratch_file();
  join_child(in_child([&] {
    const size_t put = SYS(write(file, pages.at(0), pages.bytes()));
    EXPECT(put == pages.bytes(), "the write stopped after {} bytes", put);
    pages.check_all();
  }));
  const Pages copy = Pages::map(1);
  for (size_t i = 0; i < pages.count(); ++i) {
    SYS(pread(file, copy.at(0), kPage, static_cast<off_t>(i * kPage)));
    const auto wrong = mismatch(copy.at(0), pages.tag(i));
    EXPECT(!wrong, "page {} of the file: {}", i, *wrong);
  }
}

HAZARD(fork_before_the_limit) {
  Pages shared = Pages::map(limit_pages() * 3 / 4);
  shared.write_all();
  const Pipe go;
  const pid_t child = in_child([&] {
    go.await();
    shared.check_all();
  });
  push_out(shared);
  shared.check_all();
  go.post();
  join_child(child);
}

HAZARD(fork_and_read_at_once) {
  constexpr size_t kChildren = 40;
  constexpr size_t kStride = 97;
  Pages pages = spilled();
  for (size_t round = 0; round < kChildren; ++round) {
    const pid_t child = in_child([&] {
      for (size_t i = round; i < pages.count(); i += kStride) {
        pages.check(i);
      }
    });
    for (size_t i = round; i < pages.count(); i += kStride) {
      pages.write(i);
    }
    join_child(child);
  }
  pages.check_all();
}

// The way of a daemon: the pages outlive the process that wrote them.
HAZARD(orphan_inherits_pages) {
  Pipe done;
  const Pipe orphaned;
  join_child(in_child([&] {
    Pages pages = spilled();
    in_child([&] {
      SYS(setsid());
      orphaned.await();
      rewrite_every(pages, 2);
      done.post();
    });
  }));
  done.close_writing_end();
  orphaned.post();
  done.await();
}

HAZARD(wipe_on_fork) {
  Pages pages = spilled();
  SYS(madvise(pages.at(0), pages.bytes(), MADV_WIPEONFORK));
  join_child(in_child([&] {
    pages.now_zeros();
    pages.check_all();
  }));
  pages.check_all();
}

HAZARD(dont_fork) {
  Pages pages = spilled();
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTFORK));
  join_child(in_child([&] {
    SYS(mmap(pages.at(0), pages.bytes(), kReadWrite, kPrivate | MAP_FIXED_NOREPLACE, -1, 0));
    pages.now_zeros();
    pages.check_all();
    spill(pages);
    pages.check_all();
  }));
  pages.check_all();
}

HAZARD(vfork_then_exec) {
  Pages pages = spilled();
  const pid_t child = vfork();
  if (child == 0) {
    rewrite_every(pages, 2);
    exec_hazard("write_then_read");
  }
  join_child(SYS(child));
  pages.check_all();
}

// Runs twice: the second time, the same addresses must show nothing of the first.
HAZARD(exec_forgets_pages) {
  auto* const address = reinterpret_cast<void*>(0x2000'0000'0000);
  const int flags = kPrivate | MAP_FIXED_NOREPLACE;
  Pages pages(SYS(mmap(address, oversize_pages() * kPage, kReadWrite, flags, -1, 0)),
              oversize_pages());
  pages.check_all();
  spill(pages);
  pages.check_all();
  if (getenv("SECOND_LIFE") == nullptr) {
    SYS(setenv("SECOND_LIFE", "1", 1));
    exec_hazard("exec_forgets_pages");
  }
}

HAZARD(exec_from_a_thread) {
  spilled();
  in_threads(1, [](size_t) { exec_hazard("write_then_read"); });
}

void outlive_main_thread(const std::function<void()>& body) {
  std::thread([body, main_thread = pthread_self()] {
    pthread_join(main_thread, nullptr);
    body();
    _exit(0);
  }).detach();
  pthread_exit(nullptr);
}

HAZARD(main_thread_exits_before_paging) {
  outlive_main_thread([] { spilled().check_all(); });
}

HAZARD(main_thread_exits_while_paging) {
  outlive_main_thread([pages = spilled()] {
    pages.check_all();
    spilled().check_all();
  });
}

HAZARD(many_small_processes) {
  constexpr size_t kPagesEach = 2 * kPagesPerMiB;
  const size_t count = oversize_pages() / kPagesEach;
  const Pipe written;
  const Pipe all_written;
  const Pipe counts;
  const Pipe all_counted;
  std::vector<pid_t> children;
  for (size_t i = 0; i < count; ++i) {
    children.push_back(in_child([&] {
      SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));  // If the parent fails, nobody would end the waits.
      Pages pages = Pages::map(kPagesEach);
      pages.write_all();
      written.post();
      all_written.await();
      const size_t out = pages.pages_out();
      counts.send(&out, sizeof out);
      all_counted.await();
      pages.check_all();
    }));
  }
  const std::string token_each(count, '.');
  for (size_t i = 0; i < count; ++i) {
    written.await();
  }
  all_written.send(token_each.data(), count);
  size_t total_out = 0;
  for (size_t i = 0; i < count; ++i) {
    size_t out = 0;
    counts.receive(&out, sizeof out);
    total_out += out;
  }
  all_counted.send(token_each.data(), count);
  for (const pid_t child : children) {
    join_child(child);
  }
  expect_overflow_out(total_out);
}

void expect_no_children() {
  const pid_t found = waitpid(-1, nullptr, WNOHANG);
  EXPECT(found == -1 && errno == ECHILD, "wait() finds a child that was never forked: {}", found);
}

HAZARD(no_strange_children) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGCHLD);
  SYS(sigprocmask(SIG_BLOCK, &signals, nullptr));
  const Pages pages = spilled();
  expect_no_children();
  SYS(sigpending(&signals));
  EXPECT(!sigismember(&signals, SIGCHLD), "SIGCHLD arrived with no child forked");

  join_child(in_child([&] {
    spilled().check_all();
    expect_no_children();
  }));
  expect_no_children();
  pages.check_all();
}

HAZARD(closed_pipe_ends) {
  constexpr int kPatienceMs = 10'000;
  Pipe pipe;
  const Pages pages = spilled();
  pipe.close_writing_end();
  pollfd reader{.fd = pipe.reading_end(), .events = POLLIN};
  SYS(poll(&reader, 1, kPatienceMs));
  EXPECT((reader.revents & POLLHUP) != 0, "someone else holds the pipe open");
  pages.check_all();
}

// Whatever outlived them with their memory, which is locked, would fill the limit.
HAZARD(dead_processes_free_memory) {
  constexpr size_t kChildren = 6;
  for (size_t i = 0; i < kChildren; ++i) {
    const pid_t child = in_child([] {
      const Pages locked = Pages::map(limit_pages() / 4);
      SYS(mlock(locked.at(0), locked.bytes()));
      spilled();
      raise(SIGKILL);
    });
    int status = 0;
    SYS(waitpid(child, &status, 0));
    EXPECT(WIFSIGNALED(status), "child {} failed before it could kill itself", i);
  }
  spilled().check_all();
}

}  // namespace
}  // namespace programs
