#include "kit/system.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <cstdlib>
#include <latch>
#include <thread>
#include <vector>

#include "kit/expect.h"
#include "kit/pages.h"

namespace programs {

pid_t in_child(const std::function<void()>& body) {
  const pid_t child = SYS(fork());
  if (child == 0) {
    body();
    _exit(0);
  }
  return child;
}

void join_child(pid_t child, std::source_location where) {
  int status = 0;
  SYS(waitpid(child, &status, 0));
  if (WIFSIGNALED(status)) {
    fail(fmt::format("child {} was killed: {}", child, strsignal(WTERMSIG(status))), where);
  }
  if (WEXITSTATUS(status) != 0) {
    fail(fmt::format("child {} exited with status {}", child, WEXITSTATUS(status)), where);
  }
}

void in_threads(size_t count, const std::function<void(size_t)>& body) {
  std::latch start(static_cast<ptrdiff_t>(count) + 1);
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < count; ++i) {
    threads.emplace_back([&, i] {
      start.arrive_and_wait();
      body(i);
    });
  }
  start.count_down();
}

int scratch_file(int extra_flags) {
  const char* folder = std::getenv("TMPDIR");
  const int flags = O_TMPFILE | O_RDWR | O_CLOEXEC | extra_flags;
  return SYS(open(folder != nullptr ? folder : "/var/tmp", flags, S_IRUSR | S_IWUSR));
}

void install_filter(std::span<sock_filter> code) {
  const sock_fprog filter{.len = static_cast<uint16_t>(code.size()), .filter = code.data()};
  SYS(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  SYS(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
}

void filter_calls(std::initializer_list<uint32_t> calls, uint32_t verdict) {
  std::vector<sock_filter> code{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr))};
  for (const uint32_t call : calls) {
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1));
    code.push_back(BPF_STMT(BPF_RET | BPF_K, verdict));
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW));
  install_filter(code);
}

int own_userfaultfd(uint64_t features) {
  const auto own = static_cast<int>(SYS(syscall(SYS_userfaultfd, O_NONBLOCK)));
  uffdio_api api{.api = UFFD_API, .features = features};
  SYS(syscall(SYS_ioctl, own, UFFDIO_API, &api));
  return own;
}

void register_page(int userfaultfd, uintptr_t page) {
  uffdio_register wish{.range = {page, kPage}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  SYS(syscall(SYS_ioctl, userfaultfd, UFFDIO_REGISTER, &wish));
}

int futex_wait(const void* word, uint32_t expected, const timespec* timeout) {
  return syscall(SYS_futex, word, FUTEX_WAIT, expected, timeout) == 0 ? 0 : errno;
}

void futex_wake_all(const void* word) {
  SYS(syscall(SYS_futex, word, FUTEX_WAKE, INT_MAX));
}

Pipe::Pipe() {
  SYS(pipe2(ends_, O_CLOEXEC));
}

Pipe::~Pipe() {
  close(ends_[0]);
  close_writing_end();
}

void Pipe::send(const void* data, size_t size) const {
  const size_t sent = SYS(write(ends_[1], data, size));
  EXPECT(sent == size, "write() to a pipe took {} of {} bytes", sent, size);
}

void Pipe::receive(void* data, size_t size) const {
  const size_t received = SYS(read(ends_[0], data, size));
  EXPECT(received == size, "read() from a pipe gave {} of {} bytes", received, size);
}

void Pipe::post() const {
  send("", 1);
}

void Pipe::await() const {
  char token = 0;
  receive(&token, 1);
}

void Pipe::close_writing_end() {
  if (ends_[1] >= 0) {
    close(ends_[1]);
    ends_[1] = -1;
  }
}

}  // namespace programs
