#include "container/tracing/open_file.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/sysmacros.h>
#include <termios.h>
#include <unistd.h>

#include "base/clock.h"
#include "container/procfs.h"

namespace spillway {
namespace {

constexpr unsigned kMemoryDevices = 1;  // The major number of /dev/zero and /dev/urandom.
constexpr unsigned kFirstRandomDevice = 8;

// The C library's tcp_info ends before the counts.
struct TcpCounts {
  tcp_info info;
  std::array<uint64_t, 2> pacing_rates;
  uint64_t bytes_acked;
  uint64_t bytes_received;
};
static_assert(offsetof(TcpCounts, bytes_acked) == 120);

}  // namespace

std::optional<OpenFile> OpenFile::of(pid_t thread, uint64_t descriptor) {
  auto file = borrow_descriptor(thread, static_cast<int>(descriptor));
  struct stat status {};
  if (!file || ::fstat(file->get(), &status) < 0) {
    return std::nullopt;
  }
  return OpenFile(*std::move(file), status);
}

bool OpenFile::is_stream_socket() const {
  return socket_option(SO_TYPE) == SOCK_STREAM;
}

bool OpenFile::is_unix_socket() const {
  return socket_option(SO_DOMAIN) == AF_UNIX;
}

bool OpenFile::is_blocking() const {
  return is_regular() || (::fcntl(file_.get(), F_GETFL) & O_NONBLOCK) == 0;
}

bool OpenFile::fills_every_read() const {
  return (is_regular() && status_.st_size > 0) ||
         (S_ISCHR(status_.st_mode) && major(status_.st_rdev) == kMemoryDevices);
}

bool OpenFile::takes_every_write() const {
  if (S_ISCHR(status_.st_mode)) {
    return major(status_.st_rdev) == kMemoryDevices ? minor(status_.st_rdev) >= kFirstRandomDevice
                                                    : ::isatty(file_.get()) != 0;
  }
  return is_regular() || S_ISBLK(status_.st_mode) || is_pipe() || is_stream_socket();
}

bool OpenFile::may_have_carried(uint64_t bytes, Direction direction) const {
  if (is_regular()) {
    return position() >= bytes;
  }
  // In this order, a byte that is acknowledged meanwhile counts twice instead of not at all.
  int queued = 0;
  TcpCounts counts{};
  socklen_t size = sizeof counts;
  if (socket_option(SO_PROTOCOL) != IPPROTO_TCP || ::ioctl(file_.get(), SIOCOUTQ, &queued) < 0 ||
      ::getsockopt(file_.get(), IPPROTO_TCP, TCP_INFO, &counts, &size) < 0) {
    return true;
  }
  return bytes <=
         (direction == Direction::kRead ? counts.bytes_received : counts.bytes_acked + queued);
}

uint64_t OpenFile::position() const {
  return ::lseek(file_.get(), 0, SEEK_CUR);
}

uint64_t OpenFile::bytes_to_read() const {
  int bytes = 0;
  ::ioctl(file_.get(), FIONREAD, &bytes);
  return bytes;
}

int OpenFile::events() const {
  pollfd state{file_.get(), POLLIN | POLLOUT};
  ::poll(&state, 1, 0);
  return state.revents;
}

int OpenFile::socket_option(int name) const {
  int value = 0;
  socklen_t size = sizeof value;
  ::getsockopt(file_.get(), SOL_SOCKET, name, &value, &size);
  return value;
}

std::optional<std::chrono::milliseconds> OpenFile::timeout(Direction direction) const {
  const bool reads = direction == Direction::kRead;
  if (S_ISCHR(status_.st_mode)) {
    // The master of a pseudoterminal shows the other side's mode, and does not follow it.
    termios mode{};
    int packet_mode = 0;
    if (reads && ::tcgetattr(file_.get(), &mode) == 0 && (mode.c_lflag & ICANON) == 0 &&
        mode.c_cc[VMIN] == 0 && ::ioctl(file_.get(), TIOCGPKT, &packet_mode) < 0) {
      return mode.c_cc[VTIME] * 100ms;
    }
    return std::nullopt;
  }
  timeval time{};
  socklen_t size = sizeof time;
  if (::getsockopt(file_.get(), SOL_SOCKET, reads ? SO_RCVTIMEO : SO_SNDTIMEO, &time, &size) < 0 ||
      (time.tv_sec == 0 && time.tv_usec == 0) || time.tv_sec > INT32_MAX) {
    return std::nullopt;
  }
  return std::chrono::ceil<std::chrono::milliseconds>(time.tv_sec * 1s + time.tv_usec * 1us);
}

}  // namespace spillway
