// Calls that wait while another thread pages. None may end differently for it.

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/errqueue.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <termios.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <vector>

#include "hazards/hazard.h"

namespace programs {

namespace {

using std::chrono::milliseconds;
using Ends = std::array<int, 2>;

constexpr int kSmallBuffer = 16 << 10;
constexpr ssize_t kLong = 512 << 10;

// Long enough for many pages to come and go.
void let_pages_move() {
  std::this_thread::sleep_for(milliseconds(150));
}

Ends unix_pair(int type) {
  Ends ends{};
  SYS(socketpair(AF_UNIX, type, 0, ends.data()));
  SYS(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &kSmallBuffer, sizeof kSmallBuffer));
  return ends;
}

// A listening socket of that family, whose backlog has room for one.
struct Server {
  explicit Server(int family) : socket(SYS(::socket(family, SOCK_STREAM, 0))) {
    const sockaddr_in any{static_cast<sa_family_t>(family), 0, {htonl(INADDR_LOOPBACK)}};
    SYS(bind(socket, reinterpret_cast<const sockaddr*>(&any),
             family == AF_UNIX ? sizeof any.sin_family : sizeof any));
    SYS(listen(socket, 0));
    SYS(getsockname(socket, reinterpret_cast<sockaddr*>(&name), &size));
  }
  int connect(int client) const {
    return ::connect(client, reinterpret_cast<const sockaddr*>(&name), size);
  }

  int socket;
  sockaddr_storage name{};
  socklen_t size = sizeof name;
};

Ends tcp_pair() {
  const Server server(AF_INET);
  const int client = SYS(socket(AF_INET, SOCK_STREAM, 0));
  SYS(setsockopt(client, SOL_SOCKET, SO_SNDBUF, &kSmallBuffer, sizeof kSmallBuffer));
  SYS(server.connect(client));
  return {client, SYS(accept(server.socket, nullptr, nullptr))};
}

void reset_connection(int socket) {
  const linger at_once{1, 0};
  SYS(setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once));
  SYS(close(socket));
}

std::vector<char> counting_bytes(size_t count) {
  std::vector<char> bytes(count);
  for (size_t i = 0; i < count; ++i) {
    bytes[i] = static_cast<char>(i % 251);
  }
  return bytes;
}

// Reads to the end, after a pause in which the writer is stuck.
std::vector<char> read_late(int descriptor) {
  let_pages_move();
  std::vector<char> all;
  std::array<char, 4096> some{};
  while (const ssize_t got = SYS(read(descriptor, some.data(), some.size()))) {
    all.insert(all.end(), some.begin(), some.begin() + got);
  }
  return all;
}

HAZARD(a_reset_follows_a_short_transfer_while_pages_move) {
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  std::vector<char> bytes(8 * kLong);
  const auto expect_reset = [](const char* name, const std::function<ssize_t(int)>& transfer) {
    const Ends ends = tcp_pair();
    SYS(write(ends[1], "0123456789", 10));
    const std::jthread peer([&] {
      let_pages_move();
      reset_connection(ends[1]);
    });
    const ssize_t first = transfer(ends[0]);
    const ssize_t second = first > 0 ? transfer(ends[0]) : first;
    EXPECT(second < 0 && errno == ECONNRESET, "{} gave {}, then {}", name, first, second);
  };
  expect_reset("recv", [&](int socket) { return recv(socket, bytes.data(), 100, MSG_WAITALL); });
  expect_reset("write", [&](int socket) { return write(socket, bytes.data(), bytes.size()); });
}

HAZARD(a_zero_copy_send_takes_one_notification_while_pages_move) {
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  const Ends ends = tcp_pair();
  const int on = 1;
  SYS(setsockopt(ends[0], SOL_SOCKET, SO_ZEROCOPY, &on, sizeof on));
  const std::vector<char> bytes = counting_bytes(2 * kLong);
  std::jthread reader([&] { EXPECT(read_late(ends[1]) == bytes, "wrong bytes arrived"); });
  EXPECT(SYS(send(ends[0], bytes.data(), bytes.size(), MSG_ZEROCOPY)) == 2 * kLong, "it was short");
  SYS(shutdown(ends[0], SHUT_WR));
  reader.join();
  for (pollfd notice{ends[0], 0}; SYS(poll(&notice, 1, 200)) > 0;) {
    alignas(cmsghdr) std::array<char, 256> control{};
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    SYS(recvmsg(ends[0], &message, MSG_ERRQUEUE));
    sock_extended_err sends{};
    std::memcpy(&sends, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof sends);
    EXPECT(sends.ee_data == 0, "one send was told of as {}", sends.ee_data + 1);
  }
}

HAZARD(a_write_stays_with_its_file_while_pages_move) {
  const std::vector<char> bytes = counting_bytes(kLong);
  const Ends connection = tcp_pair();

  for (const int other : {scratch_file(), SYS(open("/dev/null", O_WRONLY)), connection[0]}) {
    const Pages pages = spilled();
    Ends ends{};
    SYS(pipe(ends.data()));
    size_t written = 0;
    std::jthread writer([&] { written = SYS(write(ends[1], bytes.data(), bytes.size())); });
    pollfd begun{ends[0], POLLIN};
    SYS(poll(&begun, 1, -1));

    SYS(dup2(other, ends[1]));
    const std::jthread paging = keep_paging(pages);
    const size_t arrived = read_late(ends[0]).size();
    writer.join();
    EXPECT(arrived == written, "{} bytes were written, but the pipe got {}", written, arrived);
  }
}

Ends pipe_pair() {
  Ends ends{};
  SYS(pipe(ends.data()));
  return {ends[1], ends[0]};
}

// Unlike a file or a new connection, these do not show that the first part never went through them.
HAZARD(a_waiting_write_goes_to_no_other_pipe_or_socket_while_pages_move) {
  const std::vector<char> bytes = counting_bytes(16 * kLong);
  const std::array<std::function<Ends()>, 3> kinds = {pipe_pair, tcp_pair,
                                                      [] { return unix_pair(SOCK_STREAM); }};
  for (const auto& first_kind : kinds) {
    for (const Ends other : {pipe_pair(), unix_pair(SOCK_STREAM)}) {
      const Ends first = first_kind();
      const Pages cold = spilled();
      size_t written = 0;
      alarm(120);
      std::jthread writer([&] { written = SYS(write(first[0], bytes.data(), bytes.size())); });
      pollfd begun{first[1], POLLIN};
      SYS(poll(&begun, 1, -1));
      SYS(dup2(other[0], first[0]));
      const std::jthread paging = keep_paging(cold);
      const size_t arrived = read_late(first[1]).size();
      pollfd strayed{other[1], POLLIN};
      EXPECT(SYS(poll(&strayed, 1, 0)) == 0, "the rest went to another file");
      writer.join();
      EXPECT(arrived == written, "{} bytes were written, but {} arrived", written, arrived);
    }
  }
}

// They wake one another, and the reader waits for pages while their pipe has room.
HAZARD(writers_that_share_a_pipe_write_all_while_pages_move) {
  const Pages moved = spilled();
  const Pages filled = spilled();
  const std::jthread paging = keep_paging(moved);
  const Ends ends = pipe_pair();
  const std::jthread reader([&] {
    constexpr size_t kPart = 16;
    for (size_t page = 0; SYS(read(ends[1], filled.at(page), kPart * kPage)) > 0;) {
      page = (page + 7 * kPart) % (filled.count() - kPart);
    }
  });
  const std::vector<char> bytes = counting_bytes(kLong);
  const auto end = std::chrono::steady_clock::now() + milliseconds(1500);
  in_threads(4, [&](size_t) {
    while (std::chrono::steady_clock::now() < end) {
      EXPECT(SYS(write(ends[0], bytes.data(), kLong)) == kLong, "a write was short");
    }
  });
  SYS(close(ends[0]));
}

HAZARD(sendfile_returns_at_a_full_pipe_while_pages_move) {
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages, 1);
  std::vector<char> bytes(kLong);
  const int file = scratch_file();
  SYS(write(file, bytes.data(), bytes.size()));
  const Pipe pipe;
  alarm(30);
  for (const auto end = std::chrono::steady_clock::now() + milliseconds(1500);
       std::chrono::steady_clock::now() < end;) {
    off_t offset = 0;
    pipe.receive(bytes.data(), SYS(sendfile(pipe.writing_end(), file, &offset, kLong)));
  }
}

HAZARD(splice_and_sendmmsg_are_whole_while_pages_move) {
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  std::vector<char> bytes = counting_bytes(kLong);
  const auto expect_whole = [&](const char* name, Ends ends, const std::function<bool(int)>& send) {
    const std::jthread reader([&] { EXPECT(read_late(ends[1]) == bytes, "{} sent others", name); });
    EXPECT(send(ends[0]), "{} was short", name);
    SYS(close(ends[0]));
  };
  const Pipe pipe;
  SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, kLong));
  const auto from_pipe = [&](int socket) {
    pipe.send(bytes.data(), kLong);
    return SYS(splice(pipe.reading_end(), nullptr, socket, nullptr, 2 * kLong, 0)) == kLong;
  };
  const auto in_messages = [&](unsigned count, int socket) {
    std::vector<iovec> parts(count);
    std::vector<mmsghdr> messages(count);
    for (size_t i = 0; i < count; ++i) {
      parts[i] = {&bytes[i * kLong / count], bytes.size() / count};
      messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
    }
    SYS(sendmmsg(socket, messages.data(), count, 0));
    return std::ranges::all_of(messages, [&](auto& sent) { return sent.msg_len == kLong / count; });
  };
  expect_whole("splice", unix_pair(SOCK_STREAM), from_pipe);
  expect_whole("splice by TCP", tcp_pair(), from_pipe);
  expect_whole("sendmmsg", unix_pair(SOCK_SEQPACKET), std::bind_front(in_messages, 128));
  expect_whole("sendmmsg on a stream", unix_pair(SOCK_STREAM), std::bind_front(in_messages, 4));
}

HAZARD(receives_wait_for_all_that_they_ask_while_pages_move) {
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  std::array<char, 3> got{};
  std::array parts = {iovec{&got[0], 1}, iovec{&got[1], 1}, iovec{&got[2], 1}};
  const auto expect_all = [&](const char* name, Ends ends, const std::function<long(int)>& get) {
    const std::jthread sender([&] {
      for (const char letter : {'a', 'b', 'c'}) {
        SYS(write(ends[0], &letter, 1));
        let_pages_move();
      }
    });
    got = {};
    const long count = SYS(get(ends[1]));
    EXPECT(count == 3 && got == (std::array{'a', 'b', 'c'}), "{} gave {}", name, count);
    EXPECT(recv(ends[1], got.data(), 1, MSG_DONTWAIT) < 0 && errno == EAGAIN, "errno {}", errno);
  };
  const auto whole_message = [&](int socket) {
    msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    return recvmsg(socket, &message, MSG_WAITALL);
  };
  expect_all("recvmsg", unix_pair(SOCK_STREAM), whole_message);
  expect_all("recvmsg by TCP", tcp_pair(), whole_message);
  expect_all("read with SO_RCVLOWAT", unix_pair(SOCK_STREAM), [&](int socket) {
    const int least = 3;
    SYS(setsockopt(socket, SOL_SOCKET, SO_RCVLOWAT, &least, sizeof least));
    return read(socket, got.data(), got.size());
  });
  expect_all("recvmmsg", unix_pair(SOCK_DGRAM), [&](int socket) {
    std::array<mmsghdr, 3> messages{};
    for (size_t i = 0; i < messages.size(); ++i) {
      messages[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
    }
    return recvmmsg(socket, messages.data(), messages.size(), 0, nullptr);
  });
}

HAZARD(recvmmsg_fills_each_record_of_a_stream_while_pages_move) {
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  const std::vector<char> bytes = counting_bytes(300);
  for (const Ends ends : {tcp_pair(), unix_pair(SOCK_STREAM)}) {
    const std::jthread sender([&] {
      for (const auto& [start, end] : {std::pair(0, 10), {10, 250}, {250, 300}}) {
        SYS(write(ends[0], &bytes[start], end - start));
        let_pages_move();
      }
    });
    std::vector<char> got(bytes.size());
    std::array<iovec, 3> parts{};
    std::array<mmsghdr, 3> records{};
    for (size_t i = 0; i < records.size(); ++i) {
      parts[i] = {&got[100 * i], 100};
      records[i].msg_hdr = {.msg_iov = &parts[i], .msg_iovlen = 1};
    }
    EXPECT(SYS(recvmmsg(ends[1], records.data(), records.size(), MSG_WAITALL, nullptr)) == 3,
           "it was short");
    for (const mmsghdr& record : records) {
      EXPECT(record.msg_len == 100, "a record has {} bytes", record.msg_len);
    }
    EXPECT(got == bytes, "wrong bytes arrived");
  }
}

HAZARD(a_peek_waits_for_all_that_it_asks_while_pages_move) {
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  const Ends ends = tcp_pair();
  const std::jthread sender([&] {
    for (const char letter : {'a', 'b', 'c'}) {
      SYS(write(ends[0], &letter, 1));
      let_pages_move();
    }
  });
  for (const int flags : {MSG_PEEK | MSG_WAITALL, int{MSG_DONTWAIT}}) {
    std::array<char, 3> got{};
    const ssize_t count = SYS(recv(ends[1], got.data(), got.size(), flags));
    EXPECT(count == 3 && got == (std::array{'a', 'b', 'c'}), "it gave {}", count);
  }
}

HAZARD(a_peek_outlasts_an_ignored_signal_and_a_low_water_mark) {
  for (const int least : {1, 2}) {
    const Pages pages = spilled();
    const Ends ends = tcp_pair();
    SYS(setsockopt(ends[1], SOL_SOCKET, SO_RCVLOWAT, &least, sizeof least));
    SYS(write(ends[0], "abc", 3));
    const std::jthread sender([&, peeker = pthread_self()] {
      {
        const std::jthread paging = keep_paging(pages);
        let_pages_move();
      }
      let_pages_move();
      pthread_kill(peeker, SIGWINCH);
      let_pages_move();
      SYS(write(ends[0], "def", 3));
    });
    std::array<char, 6> got{};
    const ssize_t count = SYS(recv(ends[1], got.data(), got.size(), MSG_PEEK | MSG_WAITALL));
    EXPECT(count == 6, "it gave {}", count);
  }
}

// The reader has made room, but wakes the writer only when it has its page.
HAZARD(a_write_is_whole_though_its_reader_waits_for_a_page) {
  const std::vector<char> bytes = counting_bytes(kLong);
  std::vector<char> some(2 * kPage);
  alarm(60);
  for (int round = 0; round < 6; ++round) {
    const Pages pages = spilled();
    const Ends ends = pipe_pair();
    std::jthread writer([&] {
      EXPECT(SYS(write(ends[0], bytes.data(), kLong)) == kLong, "the write was short");
      SYS(close(ends[0]));
    });
    usleep(50'000);
    char* const slow = Pages::map(1).at(0);
    const int gate = own_userfaultfd(0);
    register_page(gate, reinterpret_cast<uintptr_t>(slow));
    std::jthread reader([&] {
      const std::array parts = {iovec{some.data(), some.size()}, iovec{slow, kPage}};
      SYS(readv(ends[1], parts.data(), parts.size()));
      usleep(20'000);
      while (SYS(read(ends[1], some.data(), some.size())) > 0) {
      }
    });
    pollfd waiting{gate, POLLIN};
    SYS(poll(&waiting, 1, -1));
    const Pipe over;
    const pid_t opener = in_child([&] {
      alarm(60);  // Its parent may have failed.
      SYS(close(ends[0]));
      usleep(80'000);
      SYS(close(gate));
      over.await();
    });
    SYS(close(gate));
    const std::jthread paging = keep_paging(pages, 200);
    writer.join();
    over.post();
    join_child(opener);
  }
}

HAZARD(a_low_water_mark_is_reached_in_two_parts_while_pages_move) {
  const Pages pages = spilled();
  alarm(60);
  const Ends ends = tcp_pair();
  std::array<char, 100> bytes{};
  const int least = bytes.size();
  SYS(setsockopt(ends[1], SOL_SOCKET, SO_RCVLOWAT, &least, sizeof least));
  const std::jthread sender([&] {
    let_pages_move();
    SYS(write(ends[0], counting_bytes(10).data(), 10));
    {
      const std::jthread paging = keep_paging(pages);
      let_pages_move();
    }
    let_pages_move();
    SYS(write(ends[0], counting_bytes(90).data(), 90));
  });
  EXPECT(SYS(read(ends[1], bytes.data(), bytes.size())) == least, "it was short");
}

// The child takes the pipe's lock, and keeps it.
HAZARD(paging_goes_on_while_a_pipe_is_locked) {
  const Pipe pipe;
  const Pipe go;
  const Ends idle = unix_pair(SOCK_STREAM);
  const Ends slow = unix_pair(SOCK_STREAM);
  SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, 2 * kLong));
  pipe.send(counting_bytes(kLong).data(), kLong);
  const pid_t child = SYS(fork());
  alarm(60);
  if (child == 0) {
    go.await();
    SYS(splice(idle[0], nullptr, pipe.writing_end(), nullptr, 1, 0));
    _exit(0);
  }
  const Pages pages = spilled();
  const std::jthread splicer([&] {
    SYS(splice(pipe.reading_end(), nullptr, slow[0], nullptr, kLong, 0));
    SYS(close(slow[0]));
  });
  pollfd begun{slow[1], POLLIN};
  SYS(poll(&begun, 1, -1));
  go.post();
  let_pages_move();
  {
    const std::jthread paging = keep_paging(pages);
    let_pages_move();
  }
  SYS(write(idle[1], "", 1));
  EXPECT(read_late(slow[1]) == counting_bytes(kLong), "wrong bytes arrived");
  SYS(waitpid(child, nullptr, 0));
}

// Each holds a lock of its socket or file while it waits for a page.
HAZARD(threads_share_a_socket_and_a_file_while_pages_move) {
  constexpr size_t kPart = 4 << 20;

  const Pages pages = spilled();
  const Ends ends = tcp_pair();
  const int room = kPart;
  SYS(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &room, sizeof room));
  const int file = scratch_file();
  SYS(write(file, pages.at(0), kPart / 4));
  std::atomic<size_t> parts = 0;
  const auto next_part = [&] {
    return pages.at(parts++ % (pages.bytes() / kPart) * kPart / kPage);
  };
  const auto end = std::chrono::steady_clock::now() + milliseconds(3000);
  std::vector<std::jthread> receivers;
  std::vector<std::jthread> others;
  for (int i = 0; i < 3; ++i) {
    receivers.emplace_back([&] {
      while (SYS(recv(ends[1], next_part(), kPart, MSG_WAITALL)) > 0) {
      }
    });
    others.emplace_back([&] {
      while (std::chrono::steady_clock::now() < end) {
        SYS(write(ends[0], next_part(), kPart));
      }
    });
    others.emplace_back([&] {
      while (std::chrono::steady_clock::now() < end) {
        SYS(lseek(file, 0, SEEK_SET));
        SYS(read(file, next_part(), kPart));
      }
    });
  }
  others.clear();
  SYS(shutdown(ends[0], SHUT_WR));
}

HAZARD(timeouts_of_sockets_and_terminals_expire_while_pages_move) {
  constexpr milliseconds kTimeout(300);
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  std::vector<std::jthread> waits;
  alarm(30);
  const auto expect = [&](const char* name, long wanted, const std::function<long()>& wait) {
    waits.emplace_back([=] {
      const auto start = std::chrono::steady_clock::now();
      const long result = wait();
      EXPECT((result < 0 ? -errno : result) == wanted, "{} gave {}, errno {}", name, result, errno);
      EXPECT(std::chrono::steady_clock::now() - start > kTimeout * 0.9, "{} ended early", name);
    });
  };
  const auto timed = [](int socket) {
    const timeval timeout{.tv_usec = 300'000};
    SYS(setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout));
    SYS(setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout));
    return socket;
  };
  for (const int family : {AF_UNIX, AF_INET}) {
    expect("connect", family == AF_UNIX ? -EAGAIN : -EINPROGRESS, [=] {
      const Server server(family);
      SYS(server.connect(SYS(socket(family, SOCK_STREAM, 0))));
      pollfd full{server.socket, POLLIN};
      SYS(poll(&full, 1, -1));
      return server.connect(timed(SYS(socket(family, SOCK_STREAM, 0))));
    });
  }
  expect("recvmmsg", -EAGAIN, [=] {
    mmsghdr message{};
    return recvmmsg(timed(unix_pair(SOCK_DGRAM)[0]), &message, 1, 0, nullptr);
  });
  expect("recv of more than comes", 1, [=] {
    const Ends ends = tcp_pair();
    SYS(write(ends[0], "", 1));
    std::array<char, 2> bytes{};
    return recv(timed(ends[1]), bytes.data(), bytes.size(), MSG_WAITALL);
  });
  expect("splice", -EAGAIN, [=] {
    Ends ends{};
    SYS(pipe(ends.data()));
    return splice(timed(tcp_pair()[0]), nullptr, ends[1], nullptr, 1, 0);
  });
  expect("io_pgetevents", 0, [] {
    aio_context_t context = 0;
    SYS(syscall(SYS_io_setup, 1, &context));
    io_event event{};
    const timespec timeout{.tv_nsec = 300'000'000};
    return syscall(SYS_io_pgetevents, context, 1, 1, &event, &timeout, nullptr);
  });
  expect("read with VTIME", 0, [] {
    const int master = SYS(posix_openpt(O_RDWR | O_NOCTTY));
    SYS(unlockpt(master));
    const int terminal = SYS(open(ptsname(master), O_RDWR | O_NOCTTY));
    termios mode{.c_cflag = CS8 | CREAD | B38400};
    mode.c_cc[VTIME] = 3;
    SYS(tcsetattr(terminal, TCSANOW, &mode));
    char byte = 0;
    return read(terminal, &byte, 1);
  });
}

}  // namespace
}  // namespace programs
