#include "pager/process/tracing/open_file.h"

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

#include <algorithm>
#include <cstdlib>

#include "base/clock.h"
#include "container/procfs.h"
#include "pager/process/cgroups/net_class.h"
#include "pager/process/tracing/errand.h"

namespace spillway {
namespace {

constexpr unsigned kMemoryDevices = 1;  // A major number, which /dev/kmsg has too.
enum MemoryDevice : uint8_t { kZero = 5, kFull = 7, kRandom = 8, kUrandom = 9 };

bool is_one_of(const struct stat& file, std::initializer_list<unsigned> devices) {
  return S_ISCHR(file.st_mode) && major(file.st_rdev) == kMemoryDevices &&
         std::ranges::count(devices, minor(file.st_rdev)) > 0;
}

// The C library's tcp_info ends before the counts.
struct TcpCounts {
  tcp_info info;
  std::array<uint64_t, 2> pacing_rates;
  uint64_t bytes_acked;
  uint64_t bytes_received;
};
static_assert(offsetof(TcpCounts, bytes_acked) == 120);

// Any close can wait for a file system, and the last for a pipe's lock or a socket's peer.
void close_elsewhere(Fd* file) {
  run_errand([owned = std::shared_ptr<Fd>(file)] { owned->reset(); });
}

template <typename Value>
Value option_of(int name, int socket) {
  Value value{};
  socklen_t size = sizeof value;
  ::getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

int events_of(int file) {
  pollfd state{file, POLLIN | POLLOUT};
  ::poll(&state, 1, 0);
  return state.revents;
}

int bytes_to_read(int file) {
  int bytes = 0;
  ::ioctl(file, FIONREAD, &bytes);
  return bytes;
}

// The master of a pseudoterminal shows the other side's mode, and does not follow it.
std::optional<std::chrono::milliseconds> timeout_of_terminal(int file) {
  termios mode{};
  int packet_mode = 0;
  if (::tcgetattr(file, &mode) == 0 && (mode.c_lflag & ICANON) == 0 && mode.c_cc[VMIN] == 0 &&
      ::ioctl(file, TIOCGPKT, &packet_mode) < 0) {
    return mode.c_cc[VTIME] * 100ms;
  }
  return std::nullopt;
}

// Unlike stat(), this asks no server.
std::optional<struct stat> status_of(int file, const Path& path) {
  struct statx known {};
  if (::statx(file, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_INO | STATX_SIZE, &known) < 0) {
    return std::nullopt;
  }
  struct stat status {};
  status.st_dev = makedev(known.stx_dev_major, known.stx_dev_minor);
  status.st_rdev = makedev(known.stx_rdev_major, known.stx_rdev_minor);
  status.st_ino = known.stx_ino;
  status.st_mode = known.stx_mode;
  status.st_size = static_cast<off_t>(known.stx_size);
  return status;
}

}  // namespace

template <typename Question>
auto OpenFile::ask(Question question) const {
  using Answer = decltype(question(0));
  const auto answer = std::make_shared<std::optional<Answer>>();
  const auto through_our_copy = [=, file = file_] { answer->emplace(question(file->get())); };
  const auto through_a_new_copy = [=, thread = thread_, descriptor = descriptor_] {
    if (const Result<Fd> file = borrow_descriptor(thread, descriptor)) {
      answer->emplace(question(file->get()));
    }
  };
  const bool in_time =
      file_ ? run_errand(through_our_copy) : run_errand_in(net_class_, thread_, through_a_new_copy);
  return in_time ? *answer : std::optional<Answer>();
}

template <typename Question>
auto OpenFile::ask_without_lock(Question question) const {
  return file_ ? std::optional(question(file_->get())) : ask(question);
}

std::optional<OpenFile> OpenFile::of(pid_t thread, uint64_t descriptor) {
  OpenFile file(thread, static_cast<int>(descriptor));
  file.net_class_ = foreign_net_class_of(thread);
  std::optional<struct stat> status;
  if (!file.net_class_.empty()) {
    status = status_of(AT_FDCWD, proc_path(thread, "fd") / std::to_string(file.descriptor_));
  }
  if (!status || !S_ISSOCK(status->st_mode)) {
    auto borrowed = borrow_descriptor(thread, file.descriptor_);
    if (!borrowed) {
      return std::nullopt;
    }
    file.file_.reset(new Fd(*std::move(borrowed)), close_elsewhere);
    status = status_of(file.file_->get(), "");
  }
  if (!status) {
    return std::nullopt;
  }
  file.status_ = *status;
  return file;
}

bool OpenFile::is_stream_socket() const {
  return socket_option(SO_TYPE) == SOCK_STREAM;
}

bool OpenFile::is_unix_socket() const {
  return socket_option(SO_DOMAIN) == AF_UNIX;
}

bool OpenFile::is_blocking() const {
  const auto flags = [](int file) { return ::fcntl(file, F_GETFL); };
  return is_regular() || (ask_without_lock(flags).value_or(O_NONBLOCK) & O_NONBLOCK) == 0;
}

bool OpenFile::fills_every_read() const {
  return (is_regular() && status_.st_size > 0) ||
         is_one_of(status_, {kZero, kFull, kRandom, kUrandom});
}

bool OpenFile::takes_every_write() const {
  if (S_ISCHR(status_.st_mode)) {
    return is_one_of(status_, {kRandom, kUrandom}) || ask(::isatty) == 1;
  }
  return is_regular() || S_ISBLK(status_.st_mode) || is_pipe() || is_stream_socket();
}

bool OpenFile::may_have_carried(uint64_t bytes, Direction direction) const {
  if (is_regular()) {
    return position() >= bytes;
  }
  const auto has_carried = [bytes, direction](int socket) {
    // In this order, a byte that is acknowledged meanwhile counts twice instead of not at all.
    int queued = 0;
    TcpCounts counts{};
    socklen_t size = sizeof counts;
    return ::ioctl(socket, SIOCOUTQ, &queued) < 0 ||
           ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &counts, &size) < 0 ||
           bytes <= (direction == Direction::kRead ? counts.bytes_received
                                                   : counts.bytes_acked + queued);
  };
  return socket_option(SO_PROTOCOL) != IPPROTO_TCP || ask(has_carried).value_or(true);
}

// lseek() would wait for whoever is reading or writing.
uint64_t OpenFile::position() const {
  constexpr std::string_view kLabel = "pos:";
  const std::string facts =
      read_file(fmt::format("/proc/self/fdinfo/{}", file_->get())).value_or("");
  return facts.starts_with(kLabel) ? std::strtoull(&facts[kLabel.size()], nullptr, 10) : 0;
}

bool OpenFile::has_bytes_to_read() const {
  return is_pipe() ? (events() & POLLIN) != 0 : ask(bytes_to_read).value_or(0) > 0;
}

bool OpenFile::is_unlocked() const {
  return ask(bytes_to_read).has_value();
}

int OpenFile::events() const {
  const bool takes_no_lock =
      is_pipe() || is_unix_socket() || socket_option(SO_PROTOCOL) == IPPROTO_TCP;
  return (takes_no_lock ? ask_without_lock(events_of) : ask(events_of)).value_or(POLLIN | POLLOUT);
}

int OpenFile::socket_option(int name) const {
  return ask_without_lock(std::bind_front(option_of<int>, name)).value_or(0);
}

std::optional<std::chrono::milliseconds> OpenFile::timeout(Direction direction) const {
  const bool reads = direction == Direction::kRead;
  if (S_ISCHR(status_.st_mode)) {
    return reads ? ask(timeout_of_terminal).value_or(std::nullopt) : std::nullopt;
  }
  const auto option = std::bind_front(option_of<timeval>, reads ? SO_RCVTIMEO : SO_SNDTIMEO);
  const timeval time = ask_without_lock(option).value_or(timeval{});
  if ((time.tv_sec == 0 && time.tv_usec == 0) || time.tv_sec > INT32_MAX) {
    return std::nullopt;
  }
  return std::chrono::ceil<std::chrono::milliseconds>(time.tv_sec * 1s + time.tv_usec * 1us);
}

}  // namespace spillway
